//! How fast disk caches fill, beside what a limited link to storage allows.

use super::fields::Fields;
use super::recovery;
use crate::Scenario;
use crate::event::Action;
use crate::scenario::Storage;
use crate::timeline::{Second, Timeline};

pub(super) fn measure(fields: &mut Fields, scenario: &Scenario, timeline: &Timeline) {
    let Storage { link, node_link, .. } = scenario.storage;
    let of_all_nodes = node_link.map(|link| link * scenario.nodes.count);
    let Some(link) = link.into_iter().chain(of_all_nodes).min() else { return };
    let link_bytes_per_s = link.0 as f64;
    let fills = |second: &&Second| {
        second.rise("filled_bytes") > 0 || second.start.gauges.get("fill_left_bytes") > 0
    };
    let filling = timeline.measured().iter().filter(fills);
    let filled_bytes: u64 = filling.clone().map(|second| second.rise("filled_bytes")).sum();
    fields.set("fill_link_share", filled_bytes as f64 / filling.count() as f64 / link_bytes_per_s);
    after_wipe(fields, scenario, timeline, link_bytes_per_s);
}

/// Times count from the kill, and the download is that of one copy of the files as they were then.
fn after_wipe(
    fields: &mut Fields,
    scenario: &Scenario,
    timeline: &Timeline,
    link_bytes_per_s: f64,
) -> Option<()> {
    let wipe = timeline.events.iter().find(|event| event.action == Action::WipeNodes)?;
    let after = timeline.seconds.get(wipe.began.as_secs() as usize..)?;
    let last_before = timeline.seconds[..wipe.began.as_secs() as usize].last()?;
    let stored_bytes = last_before.start.gauges.get("served_bytes") as f64;
    let download_s = stored_bytes / link_bytes_per_s;
    fields.set("download_s", download_s);

    let tasks = f64::from(scenario.workload.busy_tasks());
    let offered = fields.number("offered_payments_per_s")?;
    let payments_per_task = offered / tasks;
    // The second of the kill may have commits from before it.
    let runs =
        |(_, second): &(u32, &Second)| second.work.commits.count() as f64 >= payments_per_task;
    let first_s = (1..).zip(after).skip(1).find(runs).map(|(end_s, _)| f64::from(end_s));
    fields.set("first_task_over_download", first_s.map(|first_s| first_s / download_s));

    let restart_s = (wipe.ended? - wipe.began).as_secs_f64();
    let recovery_s = fields.number("recovery_s").map(|time_s| restart_s + time_s);
    fields.set("recovery_over_download", recovery_s.map(|time_s| time_s / download_s));
    let times_s = recovery::times_s(timeline, |stretch| recovery::has_caught_up(stretch, offered));
    let caught_up_s = restart_s + recovery::longest(&times_s)?;
    fields.set("caught_up_over_download", caught_up_s / download_s);
    let requests = after.iter().take(caught_up_s.ceil() as usize).filter_map(Second::requests);
    let fetched_bytes: u64 = requests.map(|it| it.get.bytes + it.ranged_get.bytes).sum();
    fields.set("fetched_over_stored", fetched_bytes as f64 / stored_bytes);
    Some(())
}
