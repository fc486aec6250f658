# Where does the audit log go, and what bounds it?

**The problem.** Nothing recorded who had dropped or restored a store. A failed login was logged only at `debug`, and each stream's first denied request at `info`, without a bound.

| question | chosen | why not the other |
| --- | --- | --- |
| A file of its own? | No: the node's log, under a target that stays on at any level. | Nodes own nothing durable. A file needs a flag, rotation and a volume, and is off until someone sets it up. |
| Who writes it? | The node, where it knows both the token and the request. | Any caller can skip a command's own log. |
| Before the act or after? | Before, and again if it fails. | A crash in between would leave an act without a line. |
| A flood of failed logins? | Each minute 16 callers get 10 lines each, and then one count each. | With one budget for all, one host hides every other. With one for each host, many hosts fill the disk. |

So refusals take at most 177 lines a minute. If stderr stalls, other lines are lost once 256 KiB wait, and acts once 1 MiB does.
An act is never refused for want of a log, since a hung collector would then block a repair. None of the alternatives was built.

**Left out.** Reads, and what jobs do by themselves. A command's request is logged for each partition and each attempt, so a drop of 600 partitions has at least 600 lines.
A token that may import can make any number of lines, each with its name. The counts of a node's last minute end with it.
