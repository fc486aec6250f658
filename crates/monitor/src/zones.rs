//! The findings about zones, and about nodes that have left and are waited for. No I/O.

use std::collections::BTreeMap;

use tidemark_protocol::wire::{AbsentNode, NodeStatus};

use crate::collect_reports::ClusterReports;
use crate::findings::{Finding, Severity};
use crate::humanize::{Names, time};

pub(crate) fn findings(collected: &ClusterReports) -> impl Iterator<Item = Finding> {
    let nodes = collected.reports.values();
    let nodes = Vec::from_iter(nodes.filter_map(|it| Some((&*it.address, it.status.as_ref()?))));
    let newest = nodes.iter().map(|(_, status)| status).max_by_key(|it| it.placement_version);
    let absent = newest.map_or(&[][..], |status| &status.absent);
    let texts = [awaited(absent), without_room(absent), misplaced(&nodes, collected, absent)];
    texts.into_iter().flatten().map(|text| Finding { severity: Severity::Warning, text })
}

fn awaited(absent: &[AbsentNode]) -> Option<String> {
    let awaited = absent.iter().filter(|node| node.awaited_ms > 0);
    let longest = time(awaited.clone().map(|node| node.awaited_ms).max()?);
    let nodes = Names::of("node", awaited.map(|node| node.address.as_str()))?;
    let (is, its) = (nodes.pick("is", "are"), nodes.pick("its", "their"));
    Some(format!(
        "{nodes} {is} away, so {its} tasks have no standby: others load those replicas in {longest}"
    ))
}

fn without_room(absent: &[AbsentNode]) -> Option<String> {
    let lost = absent.iter().filter(|node| node.awaited_ms == 0);
    let zones = Names::of("zone", count_by_zone(lost.map(|node| &*node.zone)).into_keys())?;
    let cure = "the other nodes have no room for more replicas, so add nodes";
    Some(format!("{zones} lost all nodes, and some tasks have no standby: {cure}"))
}

/// What keeps standbys from being spread evenly over the other zones.
fn misplaced(
    nodes: &[(&str, &NodeStatus)],
    collected: &ClusterReports,
    absent: &[AbsentNode],
) -> Option<String> {
    let (zoned, unzoned): (Vec<_>, Vec<_>) =
        nodes.iter().copied().partition(|(_, status)| !status.zone.is_empty());
    zoned.first()?;
    if let Some(nodes) = Names::of("node", unzoned.iter().map(|&(address, _)| address)) {
        let has = nodes.pick("has", "have");
        return Some(format!(
            "{nodes} {has} no --zone, so a zone may have both replicas of a task"
        ));
    }
    let zones = zoned.iter().map(|(_, status)| &*status.zone);
    let counts = count_by_zone(zones.chain(absent.iter().map(|node| &*node.zone)));
    let (zone, most) = counts.iter().max_by_key(|&(_, count)| count)?;
    let rest = counts.values().sum::<usize>() - most;
    (rest > 0 && *most > rest + collected.silent.len()).then(|| {
        let effect = "so those hold more than their share of the replicas";
        format!("zone {zone} has {most} nodes and all other zones {rest}, {effect}")
    })
}

fn count_by_zone<'a>(zones: impl Iterator<Item = &'a str>) -> BTreeMap<&'a str, usize> {
    let mut counts = BTreeMap::new();
    zones.for_each(|zone| *counts.entry(zone).or_default() += 1);
    counts
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::wire::NodeReport;

    use super::*;

    fn sentences(zones: &[&str], absent: &[(&str, u64)]) -> Vec<String> {
        let away = |&(zone, awaited_ms): &(&str, u64)| AbsentNode {
            address: "gone".into(),
            zone: zone.into(),
            awaited_ms,
        };
        let node = |(number, zone): (usize, &&str)| {
            let (address, zone) = (format!("n{number}"), zone.to_string());
            let (absent, members) = (absent.iter().map(away).collect(), vec![address.clone()]);
            let status = Some(NodeStatus { zone, absent, members, ..NodeStatus::default() });
            (address.clone(), NodeReport { address, status, ..NodeReport::default() })
        };
        let reports = zones.iter().enumerate().map(node).collect();
        let collected = ClusterReports { reports, ..ClusterReports::default() };
        findings(&collected).map(|finding| finding.text).collect()
    }

    #[test]
    fn even_zones_or_none_are_no_finding() {
        for zones in [&["", ""][..], &["a", "a"], &["a", "b"], &["a", "a", "b", "c"]] {
            assert_eq!(sentences(zones, &[]), [""; 0]);
        }
    }

    #[test]
    fn each_problem_with_zones_or_absent_nodes_gets_one_sentence() {
        for (found, start) in [
            (sentences(&["a", ""], &[]), "node n1 has no --zone"),
            (sentences(&["a", "a", "b"], &[]), "zone a has 2 nodes and all other zones 1"),
            (sentences(&["a", "a", "b"], &[("b", 9000)]), "node gone is away"),
            (sentences(&["a", "b"], &[("c", 0)]), "zone c lost all nodes"),
        ] {
            assert!(found.len() == 1 && found[0].starts_with(start), "{found:?}");
        }
    }
}
