# Where an open cannot know, it stops and asks

## The problem

Four known issues gave a wrong answer with no error. Each had a test that was expected to fail, and each came from a guess where Kafka leaves no evidence.

| the guess | what went wrong |
| --- | --- |
| Which topics exist tells a reset from a change of stores. | A Rust task [lost its position, or kept it through a reset](bugs/removed-store-keeps-the-position-through-a-reset.md). Three rules had failed in turn. |
| A trim below an earlier build's empty manifest came before its store. | [Rows were absent](bugs/earlier-builds-empty-backup-skips-a-trimmed-log.md) after a restore. |
| A segment that says nothing is followed by a marker. | [A lost record was taken for one](bugs/lost-record-is-taken-for-a-marker.md). |
| An earlier build's last delete is in the store, or in the log. | [Expired rows were back](bugs/forgotten-delete-takes-stream-time-back.md). |

To stop had been rejected each time, since that also stops sound stores. It does, but once, and one command for the whole job ends it with every row kept.

## Positions

An open takes a position only if it names one of the task's changelogs, and none was made anew. Otherwise `tidemark position` answers. The price is one more
command for a reset, or for replacing all stores. The options were in what an answer writes:

| answer | option | why |
| --- | --- | --- |
| `--keep`, `--set` | The bare number, which any open takes | Rejected. It would outlive a reset that comes before the task's next open. |
| | **The number with the ids of the job's topics** | A later reset stops the open again. The new topics must exist first. |
| `--start-over` | The word `none` | Rejected. A slip would destroy the number, and a client of 0.1.0 would start from nothing with its rows. |
| | **`start-over` before the old record** | `--keep` takes it back, so the command need not ask first. 0.1.0 cannot parse it, and stops. |

The topics of a job `fraud-eu` look like those of `fraud`, so an answer for `fraud` names them too. That changes nothing: an open looks only for its own.

## Earlier data

- **The marker** now has three states: due, not due and unknown. A node of 0.1.0 drops the new field, which leaves unknown. So the field is written at format 1,
  and protects clusters whose format is not raised. The look at the header of the record before is gone. The same guess was hidden in the count of
  markers for an aborted transaction, and is gone there too.
- **The operator's word** is an open with the proof `accept`, which names the epoch and the offset that were listed. A request of its own would have repeated the open's
  rights, its wait for the manifest and its checks. An open with `after_epoch` would not do for a log that issues epochs.
- **Stream time.** The first plan was to stop while the position is still in the group's offsets. But the first open moves it from there, so the second would have passed.
  Now a position has no header of last deletes until the stores have told their times. That also covers a position that was lost and set.
  The word goes into that header, since a dropped store has no manifest. `rebuild` refuses meanwhile: it would destroy the only copy of the time.

## Times

600 tasks with three stores each, one broker and one node, a debug build.

| command | at first, at a load of 40 | now, at a load of 200 |
| --- | --- | --- |
| `position` | 4.6 s | 4.6 s |
| `position --keep`, `--start-over` | 44 s, 47 s | 14 s, 14 s |
| `position --task 7 --set` | 0.5 s | 0.6 s |
| `upgrade`, with nothing in doubt | 3.8 to 6.8 s | 3.7 to 6.7 s |
| `upgrade`, 1,800 markers: list, accept | 12 s, 14 s | 13 s, 14 s |
| `upgrade`, 600 stream times: list, accept | 8 s, 49 s | 9 s, 21 s |

Each answer needs a producer with the task's transactional id. To close one blocks for about 100 ms, and all 32 answers that were under way shared a thread.
To close them on other threads is the whole gain.
