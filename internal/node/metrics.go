package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/loop"
)

const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue

// readings are taken from the replica's status at each scrape.
var readings = []struct {
	name  string
	kind  prometheus.ValueType
	help  string
	value func(*status.Status) uint64
}{
	{"serving", gauge, "1 if the replica answers commands.", func(s *status.Status) uint64 { return flag(s.Answers()) }},
	{"halted", gauge, "1 if the replica has halted.", func(s *status.Status) uint64 { return flag(s.State == status.Halted) }},
	{"leader", gauge, "1 if the replica leads.", func(s *status.Status) uint64 { return flag(s.Role == status.Leader) }},
	{"alarms", gauge, "The alarms in the replica's status.", func(s *status.Status) uint64 { return uint64(len(s.Alarms)) }},
	{"spare_voters", gauge, "How many more voters can fail while the rest serve. 0 unless this is a voter that serves.",
		func(s *status.Status) uint64 { return uint64(orZero(s.Margin).Spare) }},
	{"may_restart", gauge, "1 if this voter serves, and the others would go on serving without it.",
		func(s *status.Status) uint64 { return flag(orZero(s.Margin).Restart[s.Name] == status.Serves) }},
	{"survives_power_cut", gauge, "1 if this voter serves, and the voters that are up would recover from a power cut by themselves.",
		func(s *status.Status) uint64 { return flag(orZero(s.Margin).PowerCut) }},
	{"excused_voters", gauge, "The voters that the others do without, and that cannot help to form a majority.", func(s *status.Status) uint64 { return uint64(len(s.Excused)) }},
	{"term", gauge, "The Raft term, which rises with each election.", func(s *status.Status) uint64 { return s.Term }},
	{"forks_total", counter, "The times that its results or its memory went wrong.", func(s *status.Status) uint64 { return s.Forks }},
	{"index", gauge, "The last command that a majority has attested.", func(s *status.Status) uint64 { return s.Index }},
	{"lag_commands", gauge, "How far the furthest voter that it hears is ahead of it.", lag},
	{"version", gauge, "The active version of the rules.", func(s *status.Status) uint64 { return uint64(s.Version) }},
	{"digest_index", gauge, "The index of the last attested digest.", func(s *status.Status) uint64 { return s.Digest.Index }},
	{"records", gauge, "The keys, in all layouts. Those with only a row of another table count too.", records},
	{"state_bytes", gauge, "The size of all keys and records.", func(s *status.Status) uint64 { return s.Bytes }},
	{"receipts", gauge, "The receipts kept for resends.", func(s *status.Status) uint64 { return s.Receipts }},
	{"unconverted_records", gauge, "The records that a migration has yet to convert, the stuck ones included.",
		func(s *status.Status) uint64 { return orZero(s.Migration).Total - orZero(s.Migration).Converted }},
	{"stuck_records", gauge, "The records whose conversion failed.", func(s *status.Status) uint64 { return orZero(s.Migration).Stuck }},
	{"archives", gauge, "The archives that an archiver has reported on, and no operator has retired.", func(s *status.Status) uint64 { return uint64(len(s.Archives)) }},
	{"disk_room_bytes", gauge, "What it can use of its volume: its snapshot, its log and the free space.", func(s *status.Status) uint64 { return uint64(s.Disk.Room()) }},
	{"disk_needed_bytes", gauge, "The room that it needs for two snapshots and the least log.", func(s *status.Status) uint64 { return uint64(s.Disk.Needed()) }},
	{"disk_needed_uncompressed_bytes", gauge, "The least room that it would need, if its records did not compress.", func(s *status.Status) uint64 { return uint64(s.Disk.NeededUncompressed()) }},
	{"disk_short", gauge, "1 while it has the alarm that its disk is short of room.", func(s *status.Status) uint64 { return flag(s.Disk.Alarm() != "") }},
	{"outgrowing_memory", gauge, "1 while the state nears the smallest voter's memory, under quotas that do not fit it.", func(s *status.Status) uint64 { return flag(s.OutgrowingMemory) }},
	{"memory_used_bytes", gauge, "What is in use of its machine, or of its fullest control group, without the cache.", func(s *status.Status) uint64 { return uint64(s.MemoryUse.Used) }},
	{"memory_limit_bytes", gauge, "What that machine or group allows.", func(s *status.Status) uint64 { return uint64(s.MemoryUse.Limit) }},
	{"snapshot_index", gauge, "The last command in its snapshot.", func(s *status.Status) uint64 { return orZero(s.Snapshot).Index }},
}

func flag(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func orZero[T any](p *T) *T {
	if p == nil {
		return new(T)
	}
	return p
}

func lag(s *status.Status) uint64 {
	furthest := s.Index
	for _, p := range s.Peers {
		furthest = max(furthest, p.Index)
	}
	return furthest - s.Index
}

func records(s *status.Status) (sum uint64) {
	for _, n := range s.Layouts {
		sum += n
	}
	return sum
}

var (
	infoMetric       = prometheus.NewDesc("rulebook_info", "Always 1.", []string{"replica", "site", "binary"}, nil)
	peerMetric       = prometheus.NewDesc("rulebook_peer_reachable", "1 if packets pass both ways between this voter and another.", []string{"peer"}, nil)
	archiveMetric    = prometheus.NewDesc("rulebook_archive_lag_seconds", "How long ago every archive last held all answered commands, or 0 if there is none.", nil, nil)
	behindMetric     = prometheus.NewDesc("rulebook_archive_behind_seconds", "How long ago an archive last held all answered commands.", []string{"archive"}, nil)
	troubleMetric    = prometheus.NewDesc("rulebook_archive_in_trouble", "1 while an archiver reports a failure or a flaw, so that its latest commands may not be restorable.", []string{"archive"}, nil)
	quotaUsedMetric  = prometheus.NewDesc("rulebook_quota_used_bytes", "What the state holds against a quota.", []string{"quota"}, nil)
	quotaLimitMetric = prometheus.NewDesc("rulebook_quota_limit_bytes", "What a quota allows.", []string{"quota"}, nil)
)

// metrics is what a replica tells Prometheus. Its server adds the calls.
type metrics struct {
	node     *Node
	registry *prometheus.Registry
	descs    []*prometheus.Desc

	lanes     [loop.Lanes]prometheus.Observer
	stages    stageTimers
	snapshots *prometheus.CounterVec
}

func newMetrics(n *Node, cfg Config) *metrics {
	m := &metrics{node: n, registry: prometheus.NewRegistry()}
	for _, r := range readings {
		m.descs = append(m.descs, prometheus.NewDesc("rulebook_"+r.name, r.help, nil, nil))
	}
	m.lanes[loop.LogLane] = m.timer("sync", "Saving a run of batches to the log, with its sync.", 100*time.Microsecond)
	m.lanes[loop.MachineLane] = m.timer("execute", "Executing a run of batches, or loading the state.", 100*time.Microsecond)
	m.lanes[loop.SnapshotLane] = m.timer("snapshot", "Writing, checking or fetching a snapshot.", 10*time.Millisecond)
	m.lanes[loop.CompileLane] = m.timer("compile", "Compiling a staged module.", 10*time.Millisecond)
	m.stages = newStageTimers(m.registry)
	m.snapshots = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "rulebook_snapshots_total", Help: "The snapshots that it has made or copied, or failed to.",
	}, []string{"result"})
	for _, result := range []string{"written", "write_failed", "fetched", "fetch_failed"} {
		m.snapshots.WithLabelValues(result)
	}
	m.registry.MustRegister(m, m.snapshots, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if cfg.Credentials != nil {
		m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "rulebook_credentials_expiry_timestamp_seconds", Help: "When its certificate or its authority's expires.",
		}, func() float64 { return float64(cfg.Credentials.Expiry().Unix()) }))
	}
	return m
}

func (m *metrics) timer(name, help string, least time.Duration) prometheus.Observer {
	h := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "rulebook_" + name + "_seconds", Help: help, Buckets: prometheus.ExponentialBuckets(least.Seconds(), 2, 16),
	})
	m.registry.MustRegister(h)
	return h
}

// noteJob times one job of a lane, if that lane has a timer.
func (m *metrics) noteJob(lane loop.Lane, took time.Duration) {
	if timer := m.lanes[lane]; timer != nil {
		timer.Observe(took.Seconds())
	}
}

func (m *metrics) noteSnapshot(err error, done, failed string) {
	if err != nil {
		done = failed
	}
	m.snapshots.WithLabelValues(done).Inc()
}

// Metrics returns what the replica has to tell Prometheus.
func (n *Node) Metrics() prometheus.Gatherer { return n.metrics.registry }

func (m *metrics) Describe(out chan<- *prometheus.Desc) {
	for _, d := range append(m.descs, infoMetric, peerMetric, archiveMetric, behindMetric, troubleMetric, quotaUsedMetric, quotaLimitMetric) {
		out <- d
	}
	for _, d := range entryMetrics {
		out <- d
	}
}

func (m *metrics) Collect(out chan<- prometheus.Metric) {
	s := m.node.Status()
	for i, r := range readings {
		out <- prometheus.MustNewConstMetric(m.descs[i], r.kind, float64(r.value(&s)))
	}
	out <- prometheus.MustNewConstMetric(infoMetric, gauge, 1, s.Name, s.Site, s.Binary)
	for _, q := range s.Quotas {
		out <- prometheus.MustNewConstMetric(quotaUsedMetric, gauge, float64(q.Used), q.Name)
		out <- prometheus.MustNewConstMetric(quotaLimitMetric, gauge, float64(q.Limit), q.Name)
	}
	collectEntries(out, &s.Entries)
	out <- prometheus.MustNewConstMetric(archiveMetric, gauge, s.ArchiveLag())
	for name, seconds := range s.ArchiveLags() {
		out <- prometheus.MustNewConstMetric(behindMetric, gauge, seconds, name)
	}
	for _, a := range s.Archives {
		out <- prometheus.MustNewConstMetric(troubleMetric, gauge, float64(flag(a.Trouble != "")), a.Name)
	}
	if len(s.Archives) == 0 { // so that a query finds the names, and not "no data"
		out <- prometheus.MustNewConstMetric(behindMetric, gauge, 0, "")
		out <- prometheus.MustNewConstMetric(troubleMetric, gauge, 0, "")
	}
	if s.Role == status.Observer {
		return
	}
	for _, p := range s.Peers {
		out <- prometheus.MustNewConstMetric(peerMetric, gauge, float64(flag(p.Reachable)), p.Name)
	}
}
