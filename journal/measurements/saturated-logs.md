# Saturated logs with the change history

With the default inlining limits, C2 used about 145 s of CPU in three saturated replicas, and with the launcher's about 55 s.
