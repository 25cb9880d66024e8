# Watches a Gridline cluster. docs/runbook.md says how to use it. The rules assume one cluster for each Prometheus.
# With TLS, write https in the URLs, add `scheme: https` to the job gridline-answers, and give each job and
# each discovery entry a tls_config with the cluster's ca.pem as its ca_file.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [rules.yml]

scrape_configs:
  # The rules and the dashboard rely on this job's name, and on the labels that discovery gives.
  - job_name: gridline
    authorization: &token
      type: Bearer
      credentials_file: token # every node is handed this one, so give it only the right to monitor
    # Any gateway lists all the nodes. Name two, so that a restart of Prometheus does not depend on one.
    http_sd_configs:
      - {url: "http://127.0.0.1:8410/v1/targets", refresh_interval: 30s, authorization: *token}
      - {url: "http://127.0.0.1:8411/v1/targets", refresh_interval: 30s, authorization: *token}
    # Go's own figures would be half of all the series.
    metric_relabel_configs:
      - {source_labels: [__name__], regex: "go_.*", action: drop}

  # The answers themselves, for dashboards of traffic. Each query makes about ten series:
  # to take only some, add `params: {query: [harbor, ring-road]}`. GridlineStandstill relies on this job's name.
  - job_name: gridline-answers
    authorization:
      type: Bearer
      credentials_file: answers-token # one with the right to read, which only this gateway is handed
    metrics_path: /v1/metrics
    static_configs:
      - targets: ["127.0.0.1:8410"]

  # Nothing else shows that a Kafka source is down. List the --metrics address of each.
  - job_name: gridline-kafka
    static_configs:
      - targets: []
