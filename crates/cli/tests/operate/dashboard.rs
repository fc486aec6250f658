//! The Grafana dashboard's queries, as Prometheus evaluates them on a real node's metrics.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};
use tokio::process::Command;

use crate::background_job::Load;
use crate::{World, eventually, root, run, tool};

/// What Grafana would put in.
const VARIABLES: [(&str, &str); 4] = [
    ("$job", "tidemark"),
    ("$instance", ".*"),
    ("$stream_job", "fraud"),
    ("$__rate_interval", "5m"),
];

/// Each series by its name and labels, with those that a scrape adds.
async fn scrape(world: &World) -> BTreeMap<String, f64> {
    let metrics = world.metrics("tidemark_job_records_total{stream_job=\"fraud\"}").await;
    let sample = |line: &str| {
        let (series, value) = line.rsplit_once(' ').unwrap();
        let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
        (format!("{name}{{job=\"tidemark\",instance=\"a\",{labels}"), value.parse().unwrap())
    };
    metrics.lines().filter(|line| !line.starts_with('#')).map(sample).collect()
}

/// Each query, with the label that its legend or its variable needs.
fn queries(dashboard: &Value) -> Vec<(&str, &str)> {
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = panels.filter_map(|panel| panel["targets"].as_array()).flatten().map(|target| {
        let label = target["legendFormat"].as_str().unwrap().strip_prefix("{{");
        (target["expr"].as_str().unwrap(), label.unwrap_or_default().trim_end_matches('}'))
    });
    let variables = dashboard["templating"]["list"].as_array().unwrap().iter().filter_map(|it| {
        it["query"].as_str()?.strip_prefix("label_values(")?.strip_suffix(')')?.rsplit_once(", ")
    });
    targets.chain(variables).collect()
}

/// A test for promtool: the query gives a number, which NaN is not, and has the label.
fn has_a_value((query, label): (&str, &str)) -> Value {
    let query = VARIABLES.iter().fold(query.to_owned(), |it, (name, to)| it.replace(name, to));
    let labelled = match label {
        "" => format!("label_replace({query}, 'found', 'yes', '', '')"),
        _ => format!("label_replace({query}, 'found', 'yes', '{label}', '.+')"),
    };
    json!({
        "expr": format!("group by (found) ({labelled} >= 0)"),
        "eval_time": "1m",
        "exp_samples": [{"labels": "{found=\"yes\"}", "value": 1}],
    })
}

#[tokio::test]
async fn every_query_of_the_dashboard_has_a_value_for_a_running_job() {
    let world = World::start(1, "").await;
    let load = Load::start(&world, 1, world.config()).await;
    let before = scrape(&world).await;
    let after = eventually("each histogram has grown", async || {
        world.run("get fraud/cards/0 absent").await;
        let after = scrape(&world).await;
        let mut counts = before.iter().filter(|(series, _)| series.contains("_seconds_count{"));
        counts.find(|(series, count)| after[*series] == **count).map_or(Ok(after), Err)
    })
    .await;
    load.stop().await;

    let series = before.iter().filter_map(|(series, first)| {
        Some(json!({"series": series, "values": format!("{first} {}", after.get(series)?)}))
    });
    let dashboard = fs::read(root().join("deploy/grafana/tidemark.json")).unwrap();
    let dashboard = serde_json::from_slice(&dashboard).unwrap();
    let checks = Vec::from_iter(queries(&dashboard).into_iter().map(has_a_value));
    assert!(checks.len() > 20, "{checks:?}");
    let test = json!({"interval": "1m", "input_series": Vec::from_iter(series), "promql_expr_test": checks});
    let file = world.cluster.spec.dir.join("dashboard.test.yml");
    fs::write(&file, json!({"tests": [test]}).to_string()).unwrap();
    let mut promtool = Command::new(tool("promtool").await);
    run(promtool.args(["test", "rules"]).arg(file), "").await.expect(0, "SUCCESS");
}
