package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

type jobCommand struct {
	Name      string `arg:"" optional:"" help:"One of the jobs that rulebook describe lists. Without it, the jobs so far are listed."`
	Arguments string `arg:"" optional:"" name:"json" default:"{}" help:"Its arguments as a JSON object, or - to read them from standard input."`
	ID        string `placeholder:"ID" help:"Your name for this run. The cluster keeps it for ever, and starts no second job under it."`
	Retry     string `placeholder:"ID" help:"Run the job with this id again, under the active rules, on only the keys for which it failed."`
	// DryRun shows what a job would do to the live rows, and changes nothing. It is off because the command is meant to run the job.
	// Set it to review a job beforehand. Its gain was not measured. See journal/steps-from-outside.md.
	DryRun bool `help:"Say what the job would do, and change nothing."`
	// NoWait frees the terminal during a long job. It is off because the exit code would then not say how the job ended.
	// Set it if you will follow the job with `rulebook job`. It gains no speed. See journal/steps-from-outside.md.
	NoWait bool `help:"Return once the job has started."`
	consent
	target
}

// Validate implements kong's check of a command line.
func (c *jobCommand) Validate() error {
	switch {
	case c.Retry != "" && (c.Name != "" || c.ID != "" || c.DryRun):
		return errors.New("--retry takes only the id of the job that failed: no name, arguments, --id or --dry-run")
	case c.Retry == "" && c.Name == "" && (c.ID != "" || c.DryRun || c.NoWait):
		return errors.New("name the job")
	case c.Name != "" && c.ID == "" && !c.DryRun:
		return errors.New("give this run a name with --id, so that repeating the command cannot run the job twice")
	}
	return nil
}

func (*jobCommand) Help() string {
	return `A job runs once on every row that its table has at the start. Every later call sees the result at once, and the background gets to the other rows at up to 50,000 a second. It cannot be undone, so try it with --dry-run first. At a terminal, the command asks before it starts one.

The command waits until the job has ended or is paused, and fails if the job failed for any key, or a repair stopped it. Once the rules are corrected, --retry runs it on the keys for which it failed. If it is interrupted, the cluster carries on: repeat it to follow the job again. ` + "`rulebook migration pause`" + ` stops the background.

	rulebook job goodwill '{"region": 4, "amount": 500}' --dry-run
	rulebook job goodwill --id outage-7 '{"region": 4, "amount": 500}'
	rulebook job --retry outage-7
	rulebook job`
}

func (c *jobCommand) Run(ctx context.Context, out *output) error {
	arguments, err := jsonArguments(c.Arguments)
	if err != nil {
		return err
	}
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	switch {
	case c.Retry != "":
		return c.retry(ctx, cluster, out)
	case c.Name == "":
		return listJobs(ctx, cluster, out)
	case c.DryRun:
		return dryRunJob(ctx, out, cluster, c.Name, arguments)
	}
	return c.run(ctx, cluster, arguments, out)
}

func (c *jobCommand) run(ctx context.Context, cluster *client.Client, arguments json.RawMessage, out *output) error {
	if err := c.confirmAtTerminal(ctx, fmt.Sprintf("Run %s on every row, unless %s has been started already? It cannot be undone.", c.Name, c.ID)); err != nil {
		return err
	}
	if err := cluster.StartJob(ctx, c.Name, c.ID, arguments); client.Unknown(err) {
		return fmt.Errorf("%w\nRepeat the command with the same --id: the job starts only once", err)
	} else if err != nil {
		return err
	}
	return c.follow(ctx, cluster, c.ID, out)
}

func (c *jobCommand) retry(ctx context.Context, cluster *client.Client, out *output) error {
	if err := c.confirmAtTerminal(ctx, fmt.Sprintf("Run %s again on every key for which it failed, even one that has been mended by hand? It cannot be undone.", c.Retry)); err != nil {
		return err
	}
	if err := cluster.RetryJob(ctx, c.Retry); err != nil {
		return err
	}
	return c.follow(ctx, cluster, c.Retry, out)
}

func (c *jobCommand) follow(ctx context.Context, cluster *client.Client, id string, out *output) error {
	var job client.Job
	err := followPass(ctx, func() (line string, over bool, err error) {
		job, err = findJob(ctx, cluster, id)
		return "running    " + jobProgress(&job), job.State != status.JobRunning || c.NoWait, err
	})
	if err != nil {
		return partlyDone{fmt.Errorf("%w. The job has started, and the cluster carries on with it: see `rulebook job`", err)}
	}
	if err := out.result(job, func(w io.Writer) { showJob(w, &job) }); err != nil || job.Failed == 0 && !job.Stopped && !job.FirstStopped {
		return err
	}
	if job.Stopped || job.Failed == 0 {
		return errors.New("a repair stopped the job, so the keys that it had yet to reach were skipped. The feed has those on which it ran")
	}
	return fmt.Errorf("the job failed for %s, and changed nothing there. The feed has each as a failed step, job:%s. "+
		"Correct the rules, and run `rulebook job --retry %s`", counted(job.Failed, "key"), job.Name, id)
}

func findJob(ctx context.Context, cluster *client.Client, id string) (client.Job, error) {
	job, found, err := cluster.Job(ctx, id)
	if err == nil && !found {
		err = fmt.Errorf("the cluster no longer lists %s, so its history has changed", id)
	}
	return job, err
}

func jobProgress(j *client.Job) string {
	switch {
	case j.Stopped:
		return fmt.Sprintf("stopped part-way by a repair, %s failed", count(j.Failed))
	case j.Retry:
		return fmt.Sprintf("a retry, past %s of %s, %s failed again", count(j.Done), counted(j.Total, "key"), count(j.Failed))
	}
	return fmt.Sprintf("%s of %s, %s failed", count(j.Done), counted(j.Total, "key"), count(j.Failed))
}

func showJob(w io.Writer, j *client.Job) {
	fmt.Fprintf(w, "Job %s (%s) is %s: %s\n", j.Name, j.ID, j.State, jobProgress(j))
	if j.State == status.JobPaused {
		fmt.Fprintln(w, "Calls still run it on the keys that they touch. The rest wait for `rulebook migration resume`.")
	}
}

func listJobs(ctx context.Context, cluster *client.Client, out *output) error {
	jobs, err := cluster.Jobs(ctx)
	if err != nil {
		return err
	}
	return out.result(status.JobList{Jobs: jobs}, func(w io.Writer) {
		if len(jobs) == 0 {
			fmt.Fprintln(w, "No job has been started. `rulebook describe` lists those that the rules have.")
			return
		}
		fmt.Fprintln(w, "ID\tJOB\tSTARTED\tBY\tVERSION\tSTATE\tPROGRESS\tARGUMENTS")
		for _, j := range jobs {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s\n", j.ID, j.Name, j.StartedAt.Format(time.RFC3339), j.By, j.Version, j.State, jobProgress(&j), j.Args)
		}
	})
}
