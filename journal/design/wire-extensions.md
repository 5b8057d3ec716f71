# Adding to the wire format

## Problem

Each of the first three releases had its own wire version, so every upgrade restarted all agents within 3 s. Any unknown variant or
trailing byte was quarantined.

## Options

| Option | Result |
| --- | --- |
| A tagged format, such as Protocol Buffers | Extensible everywhere, but a tag on every field of every hello and head, and a rewrite of all messages. Not built |
| A length prefix on every nested type | Each nested decode escapes the bound on a message's lists, and a relay must keep the bytes beside the decoded value. Not built |
| Postcard as before, with extension points only where a value ends or is passed on | Chosen. It costs one byte in each link record |

Trailing bytes alone are not enough for link records. Flooding passes them on, but anti-entropy encodes the record again, and would
give a node of the later release the same sequence without the new fields.

Transactions stay strict. A node that skipped a field of a row would store another row than its peers, under the same version.

No later release exists, so the tests play one: a member that offers a further version, appends a field to its datagrams and
messages, and sends unknown kinds.
