# Prometheus alert rules for agents that are scraped as the job "zroute". The anchors are sections of runbook.md.
# A condition that every agent reports is aggregated, so that it raises one alert and not one per server.
groups:
  - name: zroute
    rules:
      - alert: ZrouteAgentDown
        expr: up{job="zroute"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The agent does not answer. If it is down, its instances are unroutable and its proxy's routes are stale.
          runbook: runbook.md#dead-server
      - alert: ZrouteTableStale
        expr: zroute_fresh == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The agent has not joined the fleet or is not up to date.
          runbook: runbook.md#agent-not-ready
      - alert: ZrouteNodeCutOff
        expr: zroute_members{status="dead"} > ignoring (status) zroute_members{status="alive"}
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The agent reaches fewer than half of the servers.
          runbook: runbook.md#network-cut
      - alert: ZrouteLogFailing
        expr: increase(zroute_log_errors_total[5m]) > 0 or zroute_log_write_pending_seconds > 5
        labels: { severity: critical }
        annotations:
          summary: The disk is full, failing or stalled, so this server cannot record that an instance stopped.
          runbook: runbook.md#full-or-stalled-disk
      - alert: ZrouteRoutesLost
        expr: |
          quantile by (job) (0.5, 1 - zroute_routable_rows / (max_over_time(zroute_routable_rows[10m]) > 0)) > 0.25
          and quantile by (job) (0.5, max_over_time(zroute_routable_rows[10m]) - zroute_routable_rows) >= 10
        labels: { severity: critical }
        annotations:
          summary: "Routes that have ended within 10 minutes, as most agents see it: {{ $value | humanizePercentage }}."
          runbook: runbook.md#bad-release
      - alert: ZrouteServersDead
        expr: quantile by (job) (0.5, zroute_members{status="dead"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Dead servers, as most agents see it: {{ $value }}."
          runbook: runbook.md#dead-server
      - alert: ZrouteOwnersMasked
        expr: count by (job) (min_over_time(zroute_masked_members[5m]) > 0 and zroute_masked_members offset 5m > 0)
        labels: { severity: warning }
        annotations:
          summary: "Agents that cannot catch up with a live server and do not route to it: {{ $value }}."
          runbook: runbook.md#instance-not-routed
      - alert: ZrouteRowsInConflict
        expr: zroute_conflicting_rows > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Rows that are unroutable until they are written again, since two histories of this server disagree: {{ $value }}."
          runbook: runbook.md#instance-not-routed
      - alert: ZrouteManyWriters
        expr: zroute_writers >= 7168
        labels: { severity: warning }
        annotations:
          summary: "The node name has {{ $value }} writers, and has failed to retire them. At 8,192 it accepts no further write."
          runbook: runbook.md#too-many-writers
      - alert: ZrouteUpdatesRejected
        expr: sum by (job) (increase(zroute_rejected_inputs_total[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: Agents have quarantined or deferred updates from a peer.
          runbook: runbook.md#bad-update
      - alert: ZrouteDigestMismatch
        expr: increase(zroute_digest_mismatches_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: Rows differed from a neighbor's at equal versions and were fetched again. Suspect faulty memory.
          runbook: runbook.md#bad-update
      - alert: ZroutePeersRefused
        expr: sum by (job, reason) (increase(zroute_connections_closed_total{reason=~"wrong_key|version_mismatch"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Handshakes keep failing: {{ $labels.reason }}."
          runbook: runbook.md#agent-not-ready
      - alert: ZrouteAgentRestarting
        expr: resets(zroute_uptime_seconds[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: The agent keeps restarting. The last line of each run's log has the cause.
          runbook: runbook.md#agent-not-ready
      - alert: ZrouteAgentWarning
        expr: zroute_warnings > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "`zroute status` shows a warning."
          runbook: runbook.md#agent-not-ready
      - alert: ZrouteUpgradeIncomplete
        expr: count by (job) (count by (job, version) (zroute_build_info)) > 1
        for: 24h
        labels: { severity: warning }
        annotations:
          summary: The fleet has run several releases for a day.
          runbook: runbook.md#upgrade
