//! librdkafka has several names for some properties, and takes any one if it gets them all. So each is brought to
//! one name before it is laid over another.

use std::collections::BTreeMap;

use tidemark_client::LogError;

use crate::connection::blocking_calls::invalid;

/// Each with the name that this crate uses.
const ALIASES: [(&str, &str); 12] = [
    ("auto.commit.enable", "enable.auto.commit"),
    ("compression.codec", "compression.type"),
    ("delivery.timeout.ms", "message.timeout.ms"),
    ("fetch.message.max.bytes", "max.partition.fetch.bytes"),
    ("max.in.flight.requests.per.connection", "max.in.flight"),
    ("message.send.max.retries", "retries"),
    ("metadata.broker.list", "bootstrap.servers"),
    ("queue.buffering.max.ms", "linger.ms"),
    ("request.required.acks", "acks"),
    ("sasl.mechanisms", "sasl.mechanism"),
    ("sasl.oauthbearer.client.credentials.client.id", "sasl.oauthbearer.client.id"),
    ("sasl.oauthbearer.client.credentials.client.secret", "sasl.oauthbearer.client.secret"),
];

pub(crate) fn usual_name(name: &str) -> &str {
    // A topic's property may have this prefix. A few others' own names begin with it.
    let is_of_topic = |rest: &&str| !rest.starts_with("metadata.") && *rest != "blacklist";
    let name = name.strip_prefix("topic.").filter(is_of_topic).unwrap_or(name);
    ALIASES.iter().find(|(alias, _)| *alias == name).map_or(name, |(_, usual)| usual)
}

/// Refuses a property that has two values, under two of its names.
pub(crate) fn check_aliases(properties: &BTreeMap<String, String>) -> Result<(), LogError> {
    let mut seen = BTreeMap::new();
    for (name, value) in properties {
        if let Some((other, _)) =
            seen.insert(usual_name(name), (name, value)).filter(|it| it.1 != value)
        {
            return Err(invalid(format!("{other} and {name} are one property, and differ")));
        }
    }
    Ok(())
}
