# For `promtool test rules`.
rule_files: [../../packaging/alerts.yml]
tests:
  - name: One of two clusters dies, and one box of the other
    interval: 1m
    input_series:
      - {series: 'tandem_in_touch{job="north", instance="a"}', values: 1+0x60}
      - {series: 'tandem_in_touch{job="north", instance="b"}', values: 1 1 stale}
      - {series: 'tandem_in_touch{job="south", instance="c"}', values: 1 1 stale}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 1m
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{alertname="TandemUnreachable", job="south"}', value: 1}]
  - name: Of three clusters in one job, one loses its majority and one never answers
    interval: 1m
    input_series:
      - {series: 'tandem_in_touch{job="tandem", cluster="north", instance="a"}', values: 1+0x9}
      - {series: 'tandem_in_touch{job="tandem", cluster="south", instance="b"}', values: 1 0+0x8}
      - {series: 'up{job="tandem", cluster="west", instance="c"}', values: 0+0x9}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TandemUnreachable", cluster="south"}', value: 1}
          - {labels: '{alertname="TandemUnreachable", cluster="west"}', value: 1}
  - name: One cluster cannot lose a zone, and another can though one of its boxes is cut off
    interval: 1m
    input_series:
      - {series: 'tandem_can_lose_zone{job="north", instance="a"}', values: 0+0x30}
      - {series: 'tandem_can_lose_zone{job="south", instance="b"}', values: 1+0x30}
      - {series: 'tandem_can_lose_zone{job="south", instance="c"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="TandemCannotLoseZone", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{job="north"}', value: 1}]
  - name: One consumer fills half of its quota, and another all of it now and then
    interval: 30s
    input_series:
      - {series: 'tandem_in_touch{job="north", instance="a"}', values: 1+0x9}
      - {series: 'tandem_consumer_quota_percent{job="north", consumer="half"}', values: 60+0x9}
      - {series: 'tandem_consumer_quota_percent{job="north", consumer="full"}', values: 0 0 0 0 0 101 40}
    promql_expr_test:
      - expr: count by (alertname, consumer) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TandemBacklogGrowing", consumer="half"}', value: 1}
          - {labels: '{alertname="TandemBacklogFull", consumer="full"}', value: 1}
  - name: One service keeps failing, one fails now and then, and one is not set
    interval: 1m
    input_series:
      - {series: 'tandem_in_touch{job="north", instance="a"}', values: 1+0x9}
      - {series: 'tandem_service_calls_failing{job="north", service="down"}', values: 3+0x9}
      - {series: 'tandem_service_calls_failing{job="north", service="flaky"}', values: 1 0 2 0 1 1 0 1 1 1}
      - {series: 'tandem_service_set{job="north", service="down"}', values: 1+0x9}
      - {series: 'tandem_service_set{job="north", service="forgotten"}', values: 0+0x9}
    promql_expr_test:
      - expr: count by (alertname, service) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TandemServiceFailing", service="down"}', value: 1}
          - {labels: '{alertname="TandemServiceNotSet", service="forgotten"}', value: 1}
  - name: One backup that follows has stopped, one goes on though a box has not heard, and of two nightly ones one is missed
    interval: 1m
    input_series:
      - {series: 'tandem_in_touch{job="north", instance="a"}', values: 1+0x9}
      - {series: 'tandem_backup_age_seconds{job="stopped"}', values: 3+60x9}
      - {series: 'tandem_backup_interval_seconds{job="stopped"}', values: 5+0x9}
      - {series: 'tandem_backup_age_seconds{job="following", instance="a"}', values: 3+0x9}
      - {series: 'tandem_backup_age_seconds{job="following", instance="b"}', values: 3+60x9}
      - {series: 'tandem_backup_interval_seconds{job="following", instance="a"}', values: 5+0x9}
      - {series: 'tandem_backup_age_seconds{job="nightly"}', values: 86000+60x9}
      - {series: 'tandem_backup_age_seconds{job="missed"}', values: 100000+60x9}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="TandemBackupNotFollowing", job="stopped"}', value: 1}
          - {labels: '{alertname="TandemBackupOld", job="missed"}', value: 1}
  - name: Nothing is scraped at all
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TandemUnreachable"}', value: 1}]
