package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"example.com/rulebook/internal/cluster"
)

type credentialsCommand struct {
	Name    string  `arg:"" help:"Who they are for. The rules can read the name, and an operator's is recorded with each upgrade. An observer is NAME@SITE=HOST:CLIENTPORT:PEERPORT."`
	Dir     string  `required:"" placeholder:"DIR" help:"The folder made by init, with cluster.json and authority/."`
	Role    string  `default:"caller" enum:"caller,operator,observer" placeholder:"ROLE" help:"caller, the default, may call methods; operator may also change the rules; observer is a replica without a vote."`
	Methods *string `placeholder:"A,B" help:"The only methods that a caller may call, or * for all."`
	Read    *string `placeholder:"WHAT" help:"What a caller may read, with commas between: status, which covers the versions, the metrics and the console; feed, which is every write; archive, which is the log and the snapshots."`
	// Archiver lets a caller hold the replicas' log, and raise their alarm. It is off because backups and exports need neither.
	// Set it for the credentials of `rulebook archive`. It has no gain to measure. See journal/bugs/archive-reports-are-taken-on-trust.md.
	Archiver bool `help:"Let a caller run \"rulebook archive\". It includes --read archive,status."`
	// FrontDoor lets an observer take clients' connections off the voters. It is off because an observer passes on nothing until `rulebook relays`
	// allows it, and is then trusted for its callers' names. Set it for observers that you trust so. Its gain was not measured. See journal/observers.md.
	FrontDoor bool   `help:"List the observer in DIR/caller and DIR/operator, so that clients with those files send it commands."`
	Output    string `short:"o" placeholder:"DIR" help:"An empty or absent folder to write them to (default DIR/NAME)."`
}

func (*credentialsCommand) Help() string {
	return `A caller may do only what --methods, --read and --archiver name. With none of them, it may call every method and read the status. The replicas need not be told, and ` + "`rulebook revoke`" + ` ends the credentials. To replace the key of the caller shop, issue shop+2, which shares its idempotency keys. A voter's name gives that voter's, for a new machine.

	rulebook credentials shop --methods topup,balance --dir prod
	rulebook credentials grafana --read status --dir prod
	rulebook credentials billing --read feed --dir prod
	rulebook credentials archiver --archiver --dir prod
	rulebook credentials maria --role operator --dir prod
	rulebook credentials o1@A=10.0.1.9:7100:7200 --role observer --dir prod`
}

func (c *credentialsCommand) Run(ctx context.Context, out *output) error {
	file, err := cluster.Load(filepath.Join(c.Dir, cluster.FileName))
	if err != nil {
		return fmt.Errorf("%w\n--dir must be the folder that `rulebook init` made", err)
	}
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	if err != nil {
		return fmt.Errorf("%w\n--dir must hold the authority that `rulebook init` made", err)
	}
	var observer cluster.Replica
	advice := "Pass --credentials"
	if cluster.Role(c.Role) == cluster.Observer {
		if observer, err = parseReplica(c.Name); err != nil {
			return err
		}
		file, c.Name, advice = file.With(observer), observer.Name, "On its machine, run rulebook serve --dir"
	} else if c.FrontDoor || strings.Contains(c.Name, "=") {
		return errors.New("only an observer has an address here, or can be a front door: add --role observer")
	} else if file.Removed(c.Name) {
		return fmt.Errorf("%s was a voter, and its name is never used again: choose another", c.Name)
	} else if _, voter := file.Number(c.Name); voter {
		c.Role, advice = string(cluster.Voter), "On its machine, run rulebook serve --dir"
	}
	credentials, err := c.issue(authority, file)
	if err != nil {
		return err
	}
	if c.Output == "" {
		c.Output = filepath.Join(c.Dir, c.Name)
	}
	if err := makeFolder(ctx, c.Output, credentials.Save); err != nil {
		return err
	}
	if err := cluster.NoteIssued(c.Dir, c.Name); err != nil { // an authority may be kept where nothing can be written
		out.say("The name could not be noted, so `rulebook revoke` may need --force for it: %v", err)
	}
	if credentials.Role == cluster.Observer {
		if err := cluster.NoteObserver(c.Dir, observer); err != nil {
			out.say("Its address could not be noted, so `rulebook vouch` and `rulebook salvage` may not ask it: %v", err)
		}
	}
	if credentials.Role == cluster.Caller {
		if err := cluster.NoteGrant(c.Dir, c.Name, credentials.Grant); err != nil {
			out.say("Its permissions could not be noted, so put this folder in %s before you rotate: %v", c.Dir, err)
		}
	}
	if c.FrontDoor {
		if err := cluster.ListFrontDoor(c.Dir, observer); err != nil {
			return err
		}
	}
	return out.result(map[string]any{"name": c.Name, "role": c.Role, "folder": c.Output, "grant": credentials.Grant}, func(w io.Writer) {
		fmt.Fprintf(w, "Admitted %s as %s. %s %s.\n", c.Name, c.Role, advice, c.Output)
		if credentials.Role == cluster.Caller {
			fmt.Fprintf(w, "It may %v.\n", credentials.Grant)
		}
		if credentials.Role == cluster.Observer {
			fmt.Fprintln(w, "Observers pass on only the calls that `rulebook relays` lists, which in a new cluster is none.")
		}
	})
}

func (c *credentialsCommand) issue(authority *cluster.Authority, file cluster.File) (*cluster.Credentials, error) {
	role := cluster.Role(c.Role)
	if c.Methods == nil && c.Read == nil && !c.Archiver {
		return authority.Issue(file, c.Name, role)
	}
	if role != cluster.Caller {
		return nil, fmt.Errorf("--archiver, --methods and --read limit only a caller, and %s would have the role %s", c.Name, role)
	}
	var grant cluster.Grant
	if c.Archiver {
		grant = cluster.Grant{Reads: []cluster.Topic{cluster.Status, cluster.Archive}, Archiver: true}
	}
	if c.Methods != nil {
		grant.Methods = strings.Split(*c.Methods, ",")
	}
	if c.Read != nil {
		for topic := range strings.SplitSeq(*c.Read, ",") {
			if !grant.MayRead(cluster.Topic(topic)) {
				grant.Reads = append(grant.Reads, cluster.Topic(topic))
			}
		}
	}
	return authority.IssueCaller(file, c.Name, grant)
}
