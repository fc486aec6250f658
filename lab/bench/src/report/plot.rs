//! Plots over time, in SVG.

use super::Report;
use super::summary::significant;
use super::time_series::Point;

const WIDTH: f64 = 760.0;
const HEIGHT: f64 = 130.0;
/// Around the axes, for their labels and the heading.
const LEFT: f64 = 70.0;
const ABOVE: f64 = 38.0;
const FULL_WIDTH: f64 = LEFT + WIDTH + 20.0;
const FULL_HEIGHT: f64 = ABOVE + HEIGHT + 26.0;
const LINE_HEIGHT: f64 = 17.0;
const STYLE: &str = "\
    text { font: 12px sans-serif; fill: #555 } .heading { font-size: 14px; fill: #222 }
    path { fill: none; stroke-width: 1.5; stroke-linecap: round; stroke-linejoin: round }
    .grid { stroke: #ddd } .event { stroke: #888; stroke-dasharray: 3 }
    .warm-up { fill: #f3f3f3 } .lasts { fill: #d1600f; fill-opacity: 0.1 }";
const COLOURS: [&str; 2] = ["#1465b0", "#d1600f"];

type Curve = (&'static str, fn(&Point) -> Option<f64>);
pub(super) type Plot = (&'static str, &'static [Curve]);

pub(super) const PLOTS: [Plot; 7] = [
    ("Payments a second", &[("committed", |p| Some(p.payments as f64))]),
    ("Reads, ms from when due", &[("p99", |p| p.read_p99_ms), ("p50", |p| p.read_p50_ms)]),
    ("Commits, ms from when due", &[("p99", |p| p.commit_p99_ms)]),
    (
        "Storage requests a second",
        &[("GET", |p| Some(p.gets? as f64)), ("PUT", |p| Some(p.puts? as f64))],
    ),
    ("Runs", &[("most in one tree", |p| Some(p.max_runs as f64))]),
    (
        "Memory, MB",
        &[
            ("resident", |p| Some(p.rss_bytes as f64 / 1e6)),
            ("rows", |p| Some(p.row_memory_bytes as f64 / 1e6)),
        ],
    ),
    ("Cores", &[("nodes", |p| Some(p.node_cores)), ("workers", |p| Some(p.worker_cores))]),
];

impl Report {
    /// The rate and the reads over time, as an image.
    pub fn svg(&self) -> String {
        self.image(&PLOTS[..2])
    }

    /// What ran and what happened, and the plots below that.
    pub(super) fn image(&self, plots: &[Plot]) -> String {
        let events = (1..).zip(&self.events).map(|(number, it)| format!("{number}: {}", it.say));
        let title = format!("{}, after a warm-up (grey)", self.title());
        let (mut svg, mut top) = (String::new(), 4.0);
        for line in [title].into_iter().chain(events) {
            top += LINE_HEIGHT;
            svg += &format!("<text x='{LEFT}' y='{top}'>{}</text>\n", escape(&line));
        }
        top += LINE_HEIGHT / 2.0;
        for plot in plots {
            let (y, plot) = (top + ABOVE, self.plot(plot));
            svg += &format!("<g transform='translate({LEFT} {y})'>{plot}</g>\n");
            top += FULL_HEIGHT;
        }
        svg += &format!(
            "<text x='{}' y='{top}' dy='4' text-anchor='end'>seconds</text>",
            LEFT + WIDTH
        );
        top += LINE_HEIGHT;
        format!(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {FULL_WIDTH} {top}' role='img'>\n\
             <style>{STYLE}</style>\n<rect width='100%' height='100%' fill='white'/>\n{svg}</svg>\n"
        )
    }

    /// SVG elements, with the origin at the top left of the axes.
    fn plot(&self, (heading, curves): &Plot) -> String {
        let values = curves.iter().flat_map(|(_, value)| self.points.iter().filter_map(value));
        let (top, end_s) = (round_up(values.fold(0.0, f64::max)), self.points.len() as f64);
        let x = |second: f64| (second / end_s * WIDTH * 10.0).round() / 10.0;
        let y = |value: f64| ((1.0 - value / top) * HEIGHT * 10.0).round() / 10.0;
        let warm_up = x(self.fields.number("warm_up_s").unwrap_or(0.0));
        let mut svg = format!("<rect class='warm-up' width='{warm_up}' height='{HEIGHT}'/>");
        for value in [0.0, top / 2.0, top] {
            let (y, label) = (y(value), significant(value));
            svg += &format!("<path class='grid' d='M0 {y}H{WIDTH}'/>");
            svg += &format!("<text x='-6' y='{y}' dy='4' text-anchor='end'>{label}</text>");
        }
        for second in (0..=self.points.len()).step_by(round_up(end_s / 12.0).max(1.0) as usize) {
            let x = x(second as f64);
            svg +=
                &format!("<text x='{x}' y='{HEIGHT}' dy='15' text-anchor='middle'>{second}</text>");
        }
        for (number, event) in (1..).zip(&self.events) {
            let began = x(event.began.as_secs_f64());
            let width = event.ended.map_or(0.0, |ended| x(ended.as_secs_f64()).min(WIDTH) - began);
            svg +=
                &format!("<rect class='lasts' x='{began}' width='{width:.1}' height='{HEIGHT}'/>");
            svg += &format!("<path class='event' d='M{began} 0V{HEIGHT}'/>");
            svg += &format!("<text x='{began}' y='-4' text-anchor='middle'>{number}</text>");
        }
        let mut legend = String::new();
        for ((name, value), colour) in curves.iter().zip(COLOURS) {
            // A second with no value leaves a gap.
            let (mut path, mut pen) = (String::new(), 'M');
            for point in &self.points {
                pen = value(point).map_or('M', |value| {
                    path += &format!("{pen}{} {}", x(point.second as f64), y(value));
                    'L'
                });
            }
            svg += &format!("<path stroke='{colour}' d='{path}'/>");
            legend += &format!("<tspan dx='12' fill='{colour}'>{name}</tspan>");
        }
        svg + &format!("<text class='heading' y='-20'>{heading}{legend}</text>")
    }
}

/// The least of 1, 2, 5, 10, 20 and so on that is no lower.
fn round_up(value: f64) -> f64 {
    let unit = 10f64.powf(value.max(0.001).log10().floor());
    [1.0, 2.0, 5.0]
        .map(|step| step * unit)
        .into_iter()
        .find(|&top| top >= value)
        .unwrap_or(10.0 * unit)
}

pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
