package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/rulebook/api/status"
)

var (
	tableRowsMetric     = prometheus.NewDesc("rulebook_table_rows", "The rows of a table.", []string{"table"}, nil)
	tableBytesMetric    = prometheus.NewDesc("rulebook_table_bytes", "Their size. That of the table of records includes all keys and timers.", []string{"table"}, nil)
	timersMetric        = prometheus.NewDesc("rulebook_timers", "The keys for which a timer is set.", []string{"timer"}, nil)
	failedTimersMetric  = prometheus.NewDesc("rulebook_failed_timers", "The timers that have failed, and wait for a later version.", nil, nil)
	waitingTimersMetric = prometheus.NewDesc("rulebook_waiting_timers", "The timers that are overdue, and wait for a version that has them.", nil, nil)
	timerLagMetric      = prometheus.NewDesc("rulebook_timer_lag_seconds", "How long the most overdue timer has been due, of those that wait for no later version.", nil, nil)
	timersPausedMetric  = prometheus.NewDesc("rulebook_timers_paused", "1 if timers run only when a call touches their key.", nil, nil)
	jobLeftMetric       = prometheus.NewDesc("rulebook_job_keys_left", "The keys that a job has yet to reach.", nil, nil)
	jobFailedMetric     = prometheus.NewDesc("rulebook_job_keys_failed", "The keys for which the latest job has failed.", nil, nil)

	entryMetrics = []*prometheus.Desc{
		tableRowsMetric, tableBytesMetric, timersMetric, failedTimersMetric, waitingTimersMetric, timerLagMetric, timersPausedMetric, jobLeftMetric, jobFailedMetric,
	}
)

func collectEntries(out chan<- prometheus.Metric, e *status.Entries) {
	send := func(metric *prometheus.Desc, value uint64, labels ...string) {
		out <- prometheus.MustNewConstMetric(metric, gauge, float64(value), labels...)
	}
	for _, t := range e.Tables {
		send(tableRowsMetric, t.Rows, t.Name)
		send(tableBytesMetric, t.Bytes, t.Name)
	}
	timers, job := orZero(e.Timers), orZero(e.Job)
	var failed, waiting uint64
	for _, t := range timers.Timers {
		send(timersMetric, t.Set, t.Name)
		failed, waiting = failed+t.Failed, waiting+t.Waiting
	}
	send(failedTimersMetric, failed)
	send(waitingTimersMetric, waiting)
	send(timersPausedMetric, flag(timers.Paused))
	send(jobLeftMetric, job.Total-job.Done)
	send(jobFailedMetric, job.Failed)
	out <- prometheus.MustNewConstMetric(timerLagMetric, gauge, timers.LagSeconds)
}
