# K132: HAProxy kept a recovered instance down

**Found** by a model that tested the example on real agents. After 22 s of packet loss, HAProxy gave 503 for 15 s more.

**Cause.** A check's timeout was its interval of 1 h, so it followed the kernel's SYN backoff.

**Fix.** The example sets `timeout check 1s`, at no cost.

**Test.** `haproxy_keeps_recovered_instance_down.py`, which failed before.
