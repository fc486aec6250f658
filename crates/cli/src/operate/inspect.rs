//! `tidemark inspect`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use serde_json::{Value, json};
use tidemark_bundle::Bundles;
use tidemark_env::Env;
use tidemark_protocol::{Family, Offset, PartitionId};
use tidemark_tree::{Config, FileSummary, Forest, ManifestSummary, partition_of};

use crate::connect::BucketArgs;
use crate::console_io::{Output, size, table};
use crate::exit_code::Exit;

#[derive(clap::Args)]
pub struct Args {
    /// JOB/STORE/NUMBER, or the path of a manifest or a file as an error names it
    object: String,
    #[command(flatten)]
    bucket: BucketArgs,
    #[command(flatten)]
    output: Output,
}

type Facts = Vec<(&'static str, Value)>;

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { object, bucket, output }: Args) -> anyhow::Result<ExitCode> {
    let named = object.parse::<PartitionId>().ok();
    let is_file = named.is_none() && object.starts_with("files/");
    let usage = "name JOB/STORE/NUMBER, or a path that starts with manifests/ or files/";
    let partition = named.or(partition_of(&object)).ok_or_else(|| Exit::Usage.because(usage))?;
    let env = Env::system();
    let storage = bucket.open(&env).await?;
    let bundles = Bundles::for_tool(env.clone(), &storage);
    let forest = Forest::with_bundles(env.clone(), storage, None, Config::default(), bundles);
    if is_file {
        let unnamed =
            format!("the manifest of {partition} does not name this file, so no read needs it");
        let file =
            forest.check_file(&object).await?.ok_or_else(|| Exit::Absent.because(unnamed))?;
        let facts = [file_facts(&file), vec![("sound", true.into())]].concat();
        output.print(&Value::from_iter(facts.clone()), || lines(&facts))?;
    } else {
        let stored = forest.describe(partition.clone(), false).await?;
        let (durable, corrupt_file) = (stored.trim_limit, stored.corrupt_file.clone());
        let summary = forest.inspect(partition.clone()).await?.unwrap_or_default();
        if summary.version == 0 {
            return Err(Exit::Absent.because(format!("{partition} was never opened")));
        }
        // As in `stores`, since the log may be trimmed up to this offset.
        let damaged = forest.find_damaged_file(partition.clone(), stored, Vec::new()).await?;
        let durable = if damaged.is_some() { Offset::ZERO } else { durable };
        let mut facts = manifest_facts(&partition, &summary, durable);
        facts.push(("missing_file", json!(damaged.filter(|_| corrupt_file.is_none()))));
        facts.push(("corrupt_file", json!(corrupt_file)));
        let kept = forest.kept_files(partition.clone()).await?;
        let listed =
            |files: &Vec<_>| Value::from_iter(files.iter().map(file_facts).map(Value::from_iter));
        let runs = ("runs", summary.runs.iter().map(listed).collect());
        let all = facts.iter().cloned().chain([
            runs,
            ("hot_set", listed(&summary.hot_set)),
            ("kept", listed(&kept)),
        ]);
        output.print(&Value::from_iter(all), || {
            format!("{}\n\n{}", lines(&facts), files(&summary, &kept))
        })?;
    }
    Ok(ExitCode::SUCCESS)
}

fn manifest_facts(partition: &PartitionId, summary: &ManifestSummary, durable: Offset) -> Facts {
    let head = summary.meta.clone().unwrap_or_default();
    vec![
        ("partition", json!(partition.to_string())),
        ("version", json!(summary.version)),
        ("generation", json!(summary.generation)),
        ("incarnation", json!(head.incarnation)),
        ("dropped", json!(head.dropped)),
        ("owned", json!(head.owned)),
        ("epoch", json!(head.epoch)),
        ("log_epoch", json!(head.log_epoch)),
        ("changelog", json!(head.changelog.to_string())),
        ("durable", json!(durable)),
        ("ready_at", json!(head.ready_at)),
        ("stream_time_ms", json!(head.stream_time)),
        ("ceiling_ms", json!(head.ceiling.map(|ceiling| ceiling.max))),
        ("ceiling_end", json!(head.ceiling.map(|ceiling| ceiling.end))),
        ("without_log", json!(head.without_log)),
        ("snapshots", json!(summary.snapshots.len())),
        ("retention_ms", json!(head.settings.retention_ms)),
        ("retentions_ms_by_tag", json!(head.settings.family.as_ref().map(retentions_ms_by_tag))),
        ("prefix", json!(format!("{:?}", head.settings.prefix).to_lowercase())),
        ("stored_bytes", json!(summary.files().map(|file| file.size_bytes).sum::<u64>())),
    ]
}

fn file_facts(file: &FileSummary) -> Facts {
    vec![
        ("path", json!(file.path)),
        ("size_bytes", json!(file.size_bytes)),
        ("index_filter_bytes", json!(file.index_filter_bytes)),
        ("rows", json!(file.rows)),
        ("tombstones", json!(file.tombstones)),
        ("oldest_ms", json!(file.written.0)),
        ("newest_ms", json!(file.written.1)),
    ]
}

fn lines(facts: &Facts) -> String {
    let line = |(name, value): &(&str, Value)| match value {
        Value::String(text) => format!("{name:<15} {text}"),
        Value::Null => format!("{name:<15} -"),
        other => format!("{name:<15} {other}"),
    };
    facts.iter().map(line).collect::<Vec<_>>().join("\n")
}

fn files(summary: &ManifestSummary, kept: &[FileSummary]) -> String {
    let runs =
        (1..).zip(&summary.runs).map(|(number, files): (u32, _)| (number.to_string(), &files[..]));
    let rows = runs
        .chain([("hot set".into(), &summary.hot_set[..]), ("kept".into(), kept)])
        .flat_map(|(run, files)| {
            files.iter().map(move |file| {
                let (rows, tombstones) = (file.rows.to_string(), file.tombstones.to_string());
                [run.clone(), file.path.clone(), size(file.size_bytes), rows, tombstones]
            })
        });
    table(["run", "file", "size", "rows", "tombstones"], 2, rows)
}

fn retentions_ms_by_tag(family: &Family) -> BTreeMap<String, u64> {
    family.members().iter().map(|it| (format!("{:?}", it.tag), it.retention_ms)).collect()
}
