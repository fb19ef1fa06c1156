# Prometheus rules for nodes that are scraped as the job "domicile". docs/monitoring.md explains them.
groups:
  - name: domicile
    rules:
      - alert: DomicileNodeDown
        expr: up{job="domicile"} == 0 or domicile_probe_passing{probe="healthz"} == 0
        for: 2m
      - alert: DomicileHomeLags
        expr: max by (home) (domicile_home_lag_seconds) > 5
        for: 1m
      - alert: DomicileTransactionsInDoubt
        expr: max(domicile_oldest_in_doubt_seconds) > 60
      - alert: DomicileErasureNearsDeadline
        expr: domicile_oldest_unpurged_erasure_seconds > 0.8 * domicile_purge_deadline_seconds
      - alert: DomicileErasuresUnknown
        # Only NaN differs from itself.
        expr: domicile_unpurged_erasures != domicile_unpurged_erasures
        for: 2m
      - alert: DomicileBackupArchiveLags
        expr: domicile_backup_archive_lag_seconds > 10
        for: 30s
<<<<<<< HEAD
      - alert: DomicileBackgroundJobFails
        expr: increase(domicile_background_panics_total[15m]) > 0
=======
      - alert: DomicileDeferredCallFailed
        expr: sum(increase(domicile_deferred_steps_total{outcome="failed"}[1h])) > 0
>>>>>>> 7e110c9b (wip)
      - alert: DomicileRefusesStatements
        expr: sum by (sqlstate) (rate(domicile_errors_total{sqlstate=~"53000|55R01|55P03|40003|XX000"}[5m])) > 0.1
        for: 5m
      - alert: DomicileSlowReads
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(domicile_request_duration_seconds_bucket{class="read"}[5m]))) > 0.5
        for: 10m
      - alert: DomicileDiskFills
        expr: predict_linear(domicile_disk_available_bytes[1h], 4 * 3600) < 0
        for: 15m
      - alert: DomicileClockIsWrong
        expr: abs(domicile_clock_error_seconds) > 0.25
        for: 5m
      - alert: DomicileCertificateExpires
        expr: domicile_certificate_expiry_timestamp_seconds - time() < 30 * 86400
      - alert: DomicileHomeTransferIsBlocked
        expr: domicile_home_transfer_blocked > 0
      - alert: DomicileDataIsDamaged
        expr: domicile_forked_mirrors > 0 or domicile_diverged_homes > 0 or domicile_missing_personal_values_total > 0
      - alert: DomicileReplicationSlotLags
        expr: domicile_replication_lag_seconds > 300 or domicile_lost_replication_slots > 0
        for: 5m
