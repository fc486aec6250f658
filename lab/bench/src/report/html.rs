//! The report as one page, with plots over time.

use super::Report;
use super::series::Point;
use super::summary::significant;
use crate::timeline::Episode;

const WIDTH: f64 = 760.0;
const HEIGHT: f64 = 130.0;
const STYLE: &str = "\
    body { font: 14px system-ui, sans-serif; max-width: 860px; margin: 2em auto; color: #222 }
    pre { font-size: 12px; white-space: pre-wrap }
    h2 { font-size: 14px; margin: 1.5em 0 0 }
    h2 span { font-weight: normal; margin-left: 1em }
    text { font-size: 11px; fill: #555 }
    path { fill: none; stroke-width: 1.5; stroke-linecap: round }
    .grid { stroke: #ddd } .event { stroke: #888; stroke-dasharray: 3 } .warm-up { fill: #f3f3f3 }";
const COLOURS: [&str; 2] = ["#1465b0", "#d1600f"];

type Curve = (&'static str, fn(&Point) -> Option<f64>);

const PLOTS: [(&str, &[Curve]); 7] = [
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
    /// A page that needs no other file.
    pub fn html(&self) -> String {
        let (title, summary) = (escape(&self.title()), escape(&self.to_string()));
        let event = |event: &Episode| format!("<li>{}</li>", escape(&event.say));
        let events: String = self.events.iter().map(event).collect();
        let plots = PLOTS.map(|(heading, curves)| self.plot(heading, curves)).concat();
        format!(
            "<!doctype html>\n<html lang='en'><meta charset='utf-8'><title>{title}</title>\n\
             <style>{STYLE}</style>\n<h1>Tidemark benchmark</h1><pre>{summary}</pre>\n\
             <p>Seconds run along the bottom. The warm-up is grey.</p><ol>{events}</ol>\n{plots}</html>\n"
        )
    }

    fn plot(&self, heading: &str, curves: &[Curve]) -> String {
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
            let x = x(event.began.as_secs_f64());
            svg += &format!("<path class='event' d='M{x} 0V{HEIGHT}'/>");
            svg += &format!("<text x='{x}' y='-4' text-anchor='middle'>{number}</text>");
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
            legend += &format!("<span style='color: {colour}'>{name}</span>");
        }
        let view = format!("-70 -16 {} {}", WIDTH + 90.0, HEIGHT + 36.0);
        format!("<h2>{heading}{legend}</h2>\n<svg viewBox='{view}' role='img'>{svg}</svg>\n")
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

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
