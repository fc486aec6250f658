//! The figures by task: how far the slowest were behind and why, and how the light ones fared beside them.

use std::cmp::Reverse;

use serde_json::{Map, Value, json};

use super::Outcome;
use super::fields::Fields;
use super::summary::significant;
use crate::constants::{BEHIND, SLOWEST_TASKS_SHOWN};
use crate::task_work::TaskWork;

pub(super) fn measure(fields: &mut Fields, Outcome { scenario, seed, timeline, .. }: &Outcome<'_>) {
    let (tasks, end) = (&timeline.tasks, timeline.end());
    let worst_lag = tasks.iter().map(|task| task.worst_lag(end)).max();
    fields.set("worst_task_lag_s", worst_lag.map(|lag| lag.as_secs_f64()));
    fields.set("tasks_behind", tasks.iter().filter(|task| task.lag_at(end) >= BEHIND).count());
    let mut light = TaskWork::default();
    tasks[tasks.len().div_ceil(2)..].iter().for_each(|task| light.add(task));
    fields.set("light_late_share", light.late_reads as f64 / light.reads as f64);

    let mut slowest = Vec::from_iter(tasks.iter().enumerate());
    slowest.retain(|(_, task)| !task.causes(end).is_empty());
    slowest.sort_by_key(|(_, task)| Reverse(task.worst_lag(end)));
    let inputs = scenario.workload.inputs(*seed);
    let describe = |(number, task): (usize, &TaskWork)| {
        let causes =
            task.causes(end).into_iter().map(|(cause, share)| (cause.into(), share.into()));
        json!({
            "task": number,
            "offered_per_s": inputs[number].payments_per_s() as f64 * scenario.load,
            "read_per_s": task.reads as f64 / timeline.measured().len() as f64,
            "worst_lag_s": task.worst_lag(end).as_secs_f64(),
            "last_lag_s": task.lag_at(end).as_secs_f64(),
            "waited_for": Map::from_iter(causes),
        })
    };
    let slowest = slowest.into_iter().take(SLOWEST_TASKS_SHOWN).map(describe);
    fields.set("slowest_tasks", slowest.collect::<Value>());
}

/// A line for each of the slowest tasks.
pub(super) fn text(fields: &Fields) -> String {
    let line = |task: &Value| {
        let [offered, read, worst, last] =
            ["offered_per_s", "read_per_s", "worst_lag_s", "last_lag_s"]
                .map(|name| significant(task[name].as_f64().unwrap_or_default()));
        let shares = task["waited_for"].as_object().into_iter().flatten();
        let causes =
            in_words(shares.filter_map(|(cause, share)| Some((&**cause, share.as_f64()?))));
        let name = format!("task {}", task["task"]);
        format!(
            "  {name:<10} up to {worst} s behind, {last} at the end; read {read} of {offered} payments/s; waited for {causes}\n"
        )
    };
    let tasks = fields.get("slowest_tasks").and_then(Value::as_array).filter(|it| !it.is_empty());
    let lines = tasks.map(|tasks| tasks.iter().map(line).collect::<String>());
    lines.map(|lines| format!("the slowest tasks\n{lines}")).unwrap_or_default()
}

/// As in "disk 80%, own worker 20%".
pub(super) fn in_words<'a>(causes: impl IntoIterator<Item = (&'a str, f64)>) -> String {
    let percent = |(cause, share): (_, f64)| (cause, (share * 100.0).round() as u32);
    let mut causes = Vec::from_iter(causes.into_iter().map(percent).filter(|it| it.1 > 0));
    causes.sort_by_key(|&(_, percent)| Reverse(percent));
    let part = |(cause, percent): (&str, _)| format!("{} {percent}%", cause.replace('_', " "));
    causes.into_iter().map(part).collect::<Vec<_>>().join(", ")
}
