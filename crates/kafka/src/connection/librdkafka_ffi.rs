//! Direct calls to librdkafka for what the Rust wrapper does not expose. A topic's id
//! tells a changelog from a recreated one. The offset of an end-of-partition event tells a gap in
//! the offsets from a broker that is behind. The error of a request for settings tells a missing
//! right from a missing setting, and the log a refused login from an outage.
#![allow(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString, c_char, c_void};
use std::ptr::{self, NonNull};
use std::time::Duration;

use rdkafka::TopicPartitionList;
use rdkafka::bindings as c;
use rdkafka::client::{Client, ClientContext};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::RDKafkaErrorCode;
use tidemark_client::LogError;
use tidemark_protocol::wire::InputOffset;

use crate::connection::blocking_calls::coded_error;

/// The `enabled_events` of a client whose log [`take_connection_failures`] reads.
pub(crate) const LOG_EVENTS: i32 = c::RD_KAFKA_EVENT_LOG;

/// A librdkafka object, which is destroyed on drop.
struct Owned<T>(NonNull<T>, unsafe extern "C" fn(*mut T));

impl<T> Owned<T> {
    fn new(pointer: *mut T, destroy: unsafe extern "C" fn(*mut T)) -> Option<Self> {
        NonNull::new(pointer).map(|pointer| Self(pointer, destroy))
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        // SAFETY: it was made with the function that destroys its type, and nothing else does.
        unsafe { self.1(self.0.as_ptr()) }
    }
}

fn millis(duration: Duration) -> i32 {
    duration.as_millis().try_into().unwrap_or(i32::MAX)
}

/// # Safety
/// `text` is null or a C string.
unsafe fn string(text: *const c_char) -> String {
    // SAFETY: the caller's promise.
    let text = NonNull::new(text.cast_mut()).map(|text| unsafe { CStr::from_ptr(text.as_ptr()) });
    text.unwrap_or_default().to_string_lossy().into()
}

/// # Safety
/// `start` is null, or has `len` bytes that last for `'a`.
unsafe fn bytes<'a>(start: *const c_void, len: usize) -> Option<&'a [u8]> {
    // SAFETY: the caller's promise.
    (!start.is_null()).then(|| unsafe { std::slice::from_raw_parts(start.cast(), len) })
}

/// # Safety
/// `list` is null, or lasts for `'a`.
unsafe fn elements<'a>(
    list: *const c::rd_kafka_topic_partition_list_t,
) -> &'a [c::rd_kafka_topic_partition_t] {
    // SAFETY: the caller's promise. A list has `cnt` elements.
    unsafe {
        let list = list.as_ref().filter(|list| list.cnt > 0);
        list.map_or(&[], |list| std::slice::from_raw_parts(list.elems, list.cnt as usize))
    }
}

/// Has `send` make an administrator's request whose reply goes to the given queue, and waits for that.
fn reply_to(
    client: &Client<impl ClientContext>,
    send: impl FnOnce(*mut c::rd_kafka_queue_t),
    timeout: Duration,
) -> Result<Option<Owned<c::rd_kafka_event_t>>, LogError> {
    // SAFETY: the client outlives the queue. An event does not depend on its queue.
    unsafe {
        let queue = c::rd_kafka_queue_new(client.native_ptr());
        let Some(queue) = Owned::new(queue, c::rd_kafka_queue_destroy) else { return Ok(None) };
        send(queue.0.as_ptr());
        let event = c::rd_kafka_queue_poll(queue.0.as_ptr(), millis(timeout));
        let Some(event) = Owned::new(event, c::rd_kafka_event_destroy) else { return Ok(None) };
        match c::rd_kafka_event_error(event.0.as_ptr()).into() {
            RDKafkaErrorCode::NoError => Ok(Some(event)),
            code => {
                Err(coded_error(code, string(c::rd_kafka_event_error_string(event.0.as_ptr()))))
            }
        }
    }
}

/// A topic's id and the number of its partitions, if it exists.
pub(crate) fn describe_topic(
    client: &Client<impl ClientContext>,
    topic: &str,
    timeout: Duration,
) -> Result<Option<([u8; 16], u32)>, LogError> {
    let silent = || LogError::Unavailable(format!("Kafka did not describe {topic}"));
    let name = CString::new(topic).map_err(|error| LogError::Invalid(error.to_string()))?;
    // SAFETY: the client outlives the call, and the request copies its arguments. All that is read
    // from the reply belongs to `event`, which lasts to the end of the block.
    unsafe {
        let names = c::rd_kafka_TopicCollection_of_topic_names([name.as_ptr()].as_mut_ptr(), 1);
        let names = Owned::new(names, c::rd_kafka_TopicCollection_destroy).ok_or_else(silent)?;
        let send = |queue| {
            c::rd_kafka_DescribeTopics(client.native_ptr(), names.0.as_ptr(), ptr::null(), queue)
        };
        let event = reply_to(client, send, timeout)?.ok_or_else(silent)?;
        let result = c::rd_kafka_event_DescribeTopics_result(event.0.as_ptr());
        let mut count = 0;
        let topics = c::rd_kafka_DescribeTopics_result_topics(result, &mut count);
        let description = (count == 1).then(|| *topics).ok_or_else(silent)?;
        let error = c::rd_kafka_TopicDescription_error(description);
        match c::rd_kafka_error_code(error).into() {
            RDKafkaErrorCode::NoError => {}
            RDKafkaErrorCode::UnknownTopicOrPartition => return Ok(None),
            code => return Err(coded_error(code, format!("{topic}: {code}"))),
        }
        let id = c::rd_kafka_TopicDescription_topic_id(description);
        let high = c::rd_kafka_Uuid_most_significant_bits(id).cast_unsigned();
        let low = c::rd_kafka_Uuid_least_significant_bits(id).cast_unsigned();
        c::rd_kafka_TopicDescription_partitions(description, &mut count);
        Ok(Some(((u128::from(high) << 64 | u128::from(low)).to_be_bytes(), count as u32)))
    }
}

/// Those of a topic's settings that have a value. There are none if it does not exist.
pub(crate) fn describe_settings(
    client: &Client<impl ClientContext>,
    topic: &str,
    timeout: Duration,
) -> Result<BTreeMap<String, String>, LogError> {
    let silent = || LogError::Unavailable(format!("Kafka did not tell the settings of {topic}"));
    let name = CString::new(topic).map_err(|error| LogError::Invalid(error.to_string()))?;
    // SAFETY: as in `describe_topic`.
    unsafe {
        let asked = c::rd_kafka_ConfigResource_new(
            c::rd_kafka_ResourceType_t::RD_KAFKA_RESOURCE_TOPIC,
            name.as_ptr(),
        );
        let asked = Owned::new(asked, c::rd_kafka_ConfigResource_destroy).ok_or_else(silent)?;
        let send = |queue| {
            c::rd_kafka_DescribeConfigs(
                client.native_ptr(),
                &mut asked.0.as_ptr(),
                1,
                ptr::null(),
                queue,
            )
        };
        let event = reply_to(client, send, timeout)?.ok_or_else(silent)?;
        let (result, mut count) = (c::rd_kafka_event_DescribeConfigs_result(event.0.as_ptr()), 0);
        let resources = c::rd_kafka_DescribeConfigs_result_resources(result, &mut count);
        let resource = (count == 1).then(|| *resources).ok_or_else(silent)?;
        match c::rd_kafka_ConfigResource_error(resource).into() {
            RDKafkaErrorCode::NoError => {}
            RDKafkaErrorCode::UnknownTopicOrPartition => return Ok(BTreeMap::new()),
            code => return Err(coded_error(code, format!("DescribeConfigs of {topic}: {code}"))),
        }
        let entries = c::rd_kafka_ConfigResource_configs(resource, &mut count);
        let settings = (0..count).map(|index| *entries.add(index)).filter_map(|entry| {
            let value = c::rd_kafka_ConfigEntry_value(entry);
            (!value.is_null()).then(|| (string(c::rd_kafka_ConfigEntry_name(entry)), string(value)))
        });
        Ok(settings.collect())
    }
}

/// Replaces each logical offset in `list` with the real one, at the client's isolation level. The wrapper has
/// this only for consumers.
pub(crate) fn look_up_offsets(
    client: &Client<impl ClientContext>,
    list: &mut TopicPartitionList,
    timeout: Duration,
) -> Result<(), LogError> {
    // SAFETY: the client and the list outlive the call, which keeps neither.
    let code =
        unsafe { c::rd_kafka_offsets_for_times(client.native_ptr(), list.ptr(), millis(timeout)) };
    match code.into() {
        RDKafkaErrorCode::NoError => Ok(()),
        code => Err(coded_error(code, format!("a lookup of offsets: {code}"))),
    }
}

/// All that a consumer group has committed. If they `must_be_stable`, it fails while an open transaction has
/// replaced any.
pub(crate) fn group_offsets(
    client: &Client<impl ClientContext>,
    group: &str,
    must_be_stable: bool,
    timeout: Duration,
) -> Result<Vec<InputOffset>, LogError> {
    let silent = || LogError::Unavailable(format!("Kafka did not tell the offsets of {group}"));
    let name = CString::new(group).map_err(|error| LogError::Invalid(error.to_string()))?;
    // SAFETY: as in `describe_topic`.
    unsafe {
        let asked = c::rd_kafka_ListConsumerGroupOffsets_new(name.as_ptr(), ptr::null());
        let asked =
            Owned::new(asked, c::rd_kafka_ListConsumerGroupOffsets_destroy).ok_or_else(silent)?;
        let mut asked = asked.0.as_ptr();
        let kind = c::rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_LISTCONSUMERGROUPOFFSETS;
        let options = c::rd_kafka_AdminOptions_new(client.native_ptr(), kind);
        let options = Owned::new(options, c::rd_kafka_AdminOptions_destroy).ok_or_else(silent)?;
        // It fails only for another kind of request.
        c::rd_kafka_AdminOptions_set_require_stable_offsets(
            options.0.as_ptr(),
            must_be_stable.into(),
        );
        let send = |queue| {
            c::rd_kafka_ListConsumerGroupOffsets(
                client.native_ptr(),
                &mut asked,
                1,
                options.0.as_ptr(),
                queue,
            )
        };
        let event = reply_to(client, send, timeout)?.ok_or_else(silent)?;
        let (result, mut count) =
            (c::rd_kafka_event_ListConsumerGroupOffsets_result(event.0.as_ptr()), 0);
        let groups = c::rd_kafka_ListConsumerGroupOffsets_result_groups(result, &mut count);
        let found = (count == 1).then(|| *groups).ok_or_else(silent)?;
        let check = |error: c::rd_kafka_resp_err_t| match error.into() {
            RDKafkaErrorCode::NoError => Ok(()),
            code => Err(coded_error(code, format!("the offsets of {group}: {code}"))),
        };
        check(c::rd_kafka_error_code(c::rd_kafka_group_result_error(found)))?;
        let mut offsets = Vec::new();
        for entry in elements(c::rd_kafka_group_result_partitions(found)) {
            check(entry.err)?;
            let metadata = bytes(entry.metadata, entry.metadata_size).unwrap_or_default();
            offsets.extend(u64::try_from(entry.offset).map(|offset| InputOffset {
                topic: string(entry.topic),
                partition: entry.partition.cast_unsigned(),
                offset,
                metadata: String::from_utf8_lossy(metadata).into(),
                ..Default::default()
            }));
        }
        Ok(offsets)
    }
}

/// The topics that a consumer group's members are assigned, or `None` if it has no member. One of
/// `group.protocol=streams` is described as if it had none.
pub(crate) fn assigned_topics(
    client: &Client<impl ClientContext>,
    group: &str,
    timeout: Duration,
) -> Result<Option<BTreeSet<String>>, LogError> {
    let silent = || LogError::Unavailable(format!("Kafka did not describe the group {group}"));
    let name = CString::new(group).map_err(|error| LogError::Invalid(error.to_string()))?;
    // SAFETY: as in `describe_topic`.
    unsafe {
        let (mut names, client_pointer) = ([name.as_ptr()], client.native_ptr());
        let send = |queue| {
            c::rd_kafka_DescribeConsumerGroups(
                client_pointer,
                names.as_mut_ptr(),
                1,
                ptr::null(),
                queue,
            )
        };
        let event = reply_to(client, send, timeout)?.ok_or_else(silent)?;
        let (result, mut count) =
            (c::rd_kafka_event_DescribeConsumerGroups_result(event.0.as_ptr()), 0);
        let groups = c::rd_kafka_DescribeConsumerGroups_result_groups(result, &mut count);
        let found = (count == 1).then(|| *groups).ok_or_else(silent)?;
        match c::rd_kafka_error_code(c::rd_kafka_ConsumerGroupDescription_error(found)).into() {
            RDKafkaErrorCode::NoError => {
                let members = c::rd_kafka_ConsumerGroupDescription_member_count(found);
                let assigned = (0..members).flat_map(|index| {
                    let member = c::rd_kafka_ConsumerGroupDescription_member(found, index);
                    let assignment = c::rd_kafka_MemberDescription_assignment(member);
                    elements(c::rd_kafka_MemberAssignment_partitions(assignment))
                });
                Ok((members > 0).then(|| assigned.map(|it| string(it.topic)).collect()))
            }
            RDKafkaErrorCode::GroupIdNotFound => Ok(None),
            code => Err(coded_error(code, format!("the group {group}: {code}"))),
        }
    }
}

/// Empties the queue of a client's log, and gives the lines that tell why a connection has failed.
pub(crate) fn take_connection_failures(client: &Client<impl ClientContext>) -> Vec<String> {
    // SAFETY: the client outlives the queue, and an event holds its strings, which are copied. For an
    // event that is no line of the log, they stay null.
    unsafe {
        let queue = c::rd_kafka_queue_get_main(client.native_ptr());
        let Some(queue) = Owned::new(queue, c::rd_kafka_queue_destroy) else { return Vec::new() };
        let next =
            || Owned::new(c::rd_kafka_queue_poll(queue.0.as_ptr(), 0), c::rd_kafka_event_destroy);
        let failure = |event: Owned<_>| {
            let (mut facility, mut line) = (ptr::null(), ptr::null());
            c::rd_kafka_event_log(event.0.as_ptr(), &mut facility, &mut line, &mut 0);
            let line = string(line);
            // It begins with its thread's name.
            let line = line.split_once("]: ").map_or(&*line, |(_, rest)| rest).to_owned();
            (string(facility) == "FAIL").then_some(line)
        };
        std::iter::from_fn(next).filter_map(failure).collect()
    }
}

/// A record, the end of a partition, or an error.
pub(crate) struct Polled<'a> {
    message: Owned<c::rd_kafka_message_t>,
    _consumer: &'a BaseConsumer,
}

impl<'a> Polled<'a> {
    /// The consumer must have a `group.id`.
    pub(crate) fn next(consumer: &'a BaseConsumer, wait: Duration) -> Option<Self> {
        // SAFETY: the consumer outlives the message.
        let message =
            unsafe { c::rd_kafka_consumer_poll(consumer.client().native_ptr(), millis(wait)) };
        Some(Self {
            message: Owned::new(message, c::rd_kafka_message_destroy)?,
            _consumer: consumer,
        })
    }

    fn fields(&self) -> &c::rd_kafka_message_t {
        // SAFETY: it is ours until we drop it.
        unsafe { self.message.0.as_ref() }
    }

    pub(crate) fn code(&self) -> RDKafkaErrorCode {
        self.fields().err.into()
    }

    pub(crate) fn partition(&self) -> i32 {
        self.fields().partition
    }

    /// Of the record, or of the end.
    pub(crate) fn offset(&self) -> i64 {
        self.fields().offset
    }

    pub(crate) fn key(&self) -> Option<&[u8]> {
        // SAFETY: the message holds its key.
        unsafe { bytes(self.fields().key, self.fields().key_len) }
    }

    /// Of an error, this is its text.
    pub(crate) fn value(&self) -> Option<&[u8]> {
        // SAFETY: the message holds its value.
        unsafe { bytes(self.fields().payload, self.fields().len) }
    }

    pub(crate) fn timestamp(&self) -> i64 {
        // SAFETY: the timestamp's type is optional.
        unsafe { c::rd_kafka_message_timestamp(self.fields(), ptr::null_mut()) }
    }

    /// All of them, in their order.
    pub(crate) fn headers(&self) -> Vec<(String, Option<&[u8]>)> {
        let mut headers = ptr::null_mut();
        // SAFETY: as in `header`. Each index is below the count.
        unsafe {
            c::rd_kafka_message_headers(self.fields(), &mut headers);
            let count = if headers.is_null() { 0 } else { c::rd_kafka_header_cnt(headers) };
            let header = |index| {
                let (mut name, mut value, mut len) = (ptr::null(), ptr::null(), 0);
                c::rd_kafka_header_get_all(headers, index, &mut name, &mut value, &mut len);
                (string(name), bytes(value, len))
            };
            (0..count).map(header).collect()
        }
    }

    pub(crate) fn header(&self, name: &CStr) -> Option<&[u8]> {
        let (mut headers, mut value, mut len) = (ptr::null_mut(), ptr::null(), 0);
        // SAFETY: the message holds its headers. A call that fails leaves its results null.
        unsafe {
            c::rd_kafka_message_headers(self.fields(), &mut headers);
            let headers = NonNull::new(headers)?.as_ptr();
            c::rd_kafka_header_get_last(headers, name.as_ptr(), &mut value, &mut len);
            bytes(value, len)
        }
    }
}
