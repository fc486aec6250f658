//! The figures by task: how far the slowest were behind, and how the light ones fared beside them.

use super::Outcome;
use super::fields::Fields;
use crate::constants::BEHIND;
use crate::task_work::TaskWork;

pub(super) fn measure(fields: &mut Fields, Outcome { timeline, .. }: &Outcome<'_>) {
    let (tasks, end) = (&timeline.tasks, timeline.end());
    let worst_lag = tasks.iter().map(|task| task.worst_lag(end)).max();
    fields.set("worst_task_lag_s", worst_lag.map(|lag| lag.as_secs_f64()));
    fields.set("tasks_behind", tasks.iter().filter(|task| task.lag_at(end) >= BEHIND).count());
    let mut light = TaskWork::default();
    tasks[tasks.len().div_ceil(2)..].iter().for_each(|task| light.add(task));
    fields.set("light_late_share", light.late_reads as f64 / light.reads as f64);
}
