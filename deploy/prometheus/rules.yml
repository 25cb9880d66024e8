# Alerts for the people who run a cluster. Each has a section of its name in docs/runbook.md.
groups:
  - name: What users see
    rules:
      - alert: GridlineAnswersMissing
        expr: |
          sum(rate(gridline_gateway_windows_total{status!="complete"}[1m]))
            / sum(rate(gridline_gateway_windows_total[1m])) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of windows are incomplete or gaps."
          runbook: docs/runbook.md#gridlineanswersmissing

      - alert: GridlineRoadsUnobserved
        expr: |
          sum(rate(gridline_gateway_poorly_observed_windows_total[1m]))
            / sum(rate(gridline_gateway_windows_total[1m])) > 0.001
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of windows were less than 90% observed."
          runbook: docs/runbook.md#gridlineroadsunobserved

      - alert: GridlineAnswersLate
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(gridline_gateway_answer_delay_seconds_bucket[1m]))) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of answers at {{ $labels.instance }} take over {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#gridlineanswerslate

      - alert: GridlineReadingsRefused
        expr: |
          sum by (instance) (rate(gridline_station_readings_total{status=~"unknown|shed"}[1m]))
            / sum by (instance) (rate(gridline_station_readings_total[1m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers unknown or shed to {{ $value | humanizePercentage }} of readings."
          runbook: docs/runbook.md#gridlinereadingsrefused

      - alert: GridlineReadingsNotCounted
        expr: |
          sum by (status) (rate(gridline_station_readings_total{status=~"late|early|invalid|expired"}[1m]))
            / scalar(sum(rate(gridline_station_readings_total[1m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of readings are {{ $labels.status }}."
          runbook: docs/runbook.md#gridlinereadingsnotcounted

      - alert: GridlineNoReadings
        expr: sum(rate(gridline_station_readings_total[1m])) == 0
        for: 2m # before a street's window has emptied
        labels: {severity: warning}
        annotations:
          summary: "No station receives any readings."
          runbook: docs/runbook.md#gridlinenoreadings

      - alert: GridlineSourceSilent
        expr: |
          up{job="gridline-kafka"} unless on (instance)
            sum by (instance) (rate(gridline_kafka_readings_total{outcome="saved"}[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The Kafka source {{ $labels.instance }} is down, or saves no readings."
          runbook: docs/runbook.md#gridlinesourcesilent

      - alert: GridlineHistoryNotWritten
        expr: gridline_merger_history_store_failing > 0 or gridline_merger_missing_bins > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write some bins of history."
          runbook: docs/runbook.md#gridlinehistorynotwritten

      - alert: GridlineWebhookFailing
        expr: max(gridline_gateway_failing_webhooks) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The alerts of {{ $value }} rules are not being delivered."
          runbook: docs/runbook.md#gridlinewebhookfailing

  - name: Traffic
    rules:
      # Once it fires, it goes on until traffic is seen to move, or a scrape shows that the query is gone.
      - alert: GridlineStandstill
        expr: |
          (
            max by (query, segment) (gridline_answer_standing_ratio) >= 0.9 unless on (query, segment) gridline_answer_thin
            or (
              max by (query, segment) (ALERTS{alertname="GridlineStandstill", alertstate="firing"})
              unless on (query, segment) (gridline_answer_readings > 0 unless on (query, segment) (gridline_answer_doubt or gridline_answer_standing_ratio >= 0.9))
              unless on (query, segment) (ALERTS{alertname="GridlineStandstill"} unless on (query, segment) gridline_query_info and on () up{job="gridline-answers"} == 1)
            )
          ) unless on (query, segment) gridline_query_mixed
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.query }}{{ with $labels.segment }} {{ . }}{{ end }} has come to a standstill, and has not been seen to move since."
          runbook: docs/runbook.md#gridlinestandstill

      - alert: GridlineStandstillNoData
        expr: |
          max by (query, segment) (ALERTS{alertname="GridlineStandstill", alertstate="firing"})
          unless on (query, segment) gridline_answer_standing_ratio >= 0.9
        for: 2m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.query }}{{ with $labels.segment }} {{ . }}{{ end }} was at a standstill, and now has too few readings to tell."
          runbook: docs/runbook.md#gridlinestandstillnodata

  - name: Nodes and logs
    rules:
      - alert: GridlineUnwatched
        expr: absent(up{job="gridline"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus reaches no Gridline node."
          runbook: docs/runbook.md#gridlineunwatched

      - alert: GridlineNodeDown
        expr: up{job="gridline"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} on {{ $labels.machine }} does not answer."
          runbook: docs/runbook.md#gridlinenodedown

      - alert: GridlineNodeRestarting
        expr: changes(process_start_time_seconds{job="gridline"}[15m]) > 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in 15 minutes."
          runbook: docs/runbook.md#gridlinenoderestarting

      - alert: GridlineNoLeader
        expr: (sum(gridline_coordinator_leading) or 0 * count(up{job="gridline"})) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No coordinator leads."
          runbook: docs/runbook.md#gridlinenoleader

      - alert: GridlineNoMerger
        expr: gridline_gateway_mergers_alive == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} receives nothing from any merger."
          runbook: docs/runbook.md#gridlinenomerger

      - alert: GridlineLogStopped
        expr: max(gridline_coordinator_leaderless_groups) > 0 or max(gridline_station_seal_lag_seconds) > 10
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A group cannot save readings."
          runbook: docs/runbook.md#gridlinelogstopped

      - alert: GridlineSecondsInDoubt
        expr: max(gridline_coordinator_epochs_in_doubt) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The last seconds of {{ $value }} epochs are in doubt, and their windows are incomplete."
          runbook: docs/runbook.md#gridlinesecondsindoubt

      - alert: GridlineDataLost
        expr: max(gridline_coordinator_lost_logs) > 0 or max(gridline_station_archive_missing_seconds) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Saved readings are lost, and windows that need them are incomplete."
          runbook: docs/runbook.md#gridlinedatalost

      - alert: GridlineLogShortOfCopies
        expr: max(gridline_coordinator_short_groups) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups lack one of their three members."
          runbook: docs/runbook.md#gridlinelogshortofcopies

      - alert: GridlineGroupShortOfZones
        expr: max(gridline_coordinator_groups_short_of_zones) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have two members in one zone."
          runbook: docs/runbook.md#gridlinegroupshortofzones

      - alert: GridlineNoCapacity
        expr: max(gridline_coordinator_overloaded_stations) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stations are overloaded, and no other can take their work."
          runbook: docs/runbook.md#gridlinenocapacity

  - name: Machines
    rules:
      - alert: GridlineDiskNearlyFull
        expr: min by (machine) (gridline_disk_free_ratio) < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.machine }} has {{ $value | humanizePercentage }} free."
          runbook: docs/runbook.md#gridlinedisknearlyfull

      - alert: GridlineDiskBehind
        expr: gridline_station_archive_unwritten_bytes > 16e6
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize }}B of frames that its disk has not taken."
          runbook: docs/runbook.md#gridlinediskbehind

      - alert: GridlineFramesDamaged
        expr: gridline_station_archive_damaged_frames > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged frames that it has not repaired."
          runbook: docs/runbook.md#gridlineframesdamaged

      - alert: GridlineBadData
        expr: |
          sum by (instance) (increase(gridline_merger_refusals_total[15m])) > 0
            or sum by (instance) (increase(gridline_gateway_malformed_batches_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} was sent data that no correct node sends."
          runbook: docs/runbook.md#gridlinebaddata

      - alert: GridlineClockWrong
        expr: max(gridline_coordinator_skewed_nodes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clocks of {{ $value }} nodes are over a second out."
          runbook: docs/runbook.md#gridlineclockwrong

      - alert: GridlineStrangersRefused
        expr: rate(gridline_refused_unauthenticated_total[5m]) + rate(gridline_refused_nodes_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing callers that have no good token or certificate."
          runbook: docs/runbook.md#gridlinestrangersrefused

      - alert: GridlineCertificateExpiring
        expr: min by (machine) (gridline_certificate_expiry_seconds) - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A certificate on {{ $labels.machine }} ends in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#gridlinecertificateexpiring
