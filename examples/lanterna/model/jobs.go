package model

import "strings"

// Job is a pointer to the arguments of one of Lanterna's jobs.
type Job interface {
	// Name returns the name that the job is started by.
	Name() string
	run(c *command, name string, a *account)
}

// NewJob returns empty arguments to decode into, or nil if there is no such job.
func NewJob(name string) Job {
	for _, job := range []Job{new(GoodwillJob), new(NoticeJob)} {
		if job.Name() == name {
			return job
		}
	}
	return nil
}

// GoodwillJob credits the accounts whose postcode starts so.
type GoodwillJob struct {
	Postcode string `json:"postcode"`
	Amount   int64  `json:"amount"`
}

// NoticeJob brings forward the dormancy of the accounts that have had no top-up for so many days.
type NoticeJob struct {
	Days    uint32 `json:"days"`
	Seconds uint32 `json:"seconds"`
}

func (*GoodwillJob) Name() string { return "goodwill" }
func (*NoticeJob) Name() string   { return "notice" }

func (j *GoodwillJob) run(c *command, name string, a *account) {
	if !strings.HasPrefix(a.describe(name).Postcode, j.Postcode) || !validAmount(j.Amount) || !a.hasRoom(j.Amount) {
		return
	}
	a.balance += j.Amount * micro
	a.credited += j.Amount * micro
	c.emit(name, "goodwill", Notice{Amount: j.Amount, Balance: down(a.balance)})
	c.storeActive(name, a, 0)
}

func (j *NoticeJob) run(c *command, name string, a *account) {
	if max(a.openedAt, a.toppedUpAt)+int64(j.Days)*day > c.now {
		return
	}
	due := c.now + min(max(int64(j.Seconds), 2), year)
	if a.dormant == 0 || a.dormant > due {
		a.dormant = due
		c.ledger.store(name, a)
	}
}
