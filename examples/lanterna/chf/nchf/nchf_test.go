package nchf

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/fuzzing"
)

const (
	update = Path + "/5d41402abc4b2a76-1799150400000-data-001-447700900001-001010000000001/update"
	report = `{"subscriberIdentifier":"imsi-001010000000001","nfConsumerIdentification":{"nFName":"8f7891b4-b127-4f59-9ec2-b5e6aade5531","nFIPv4Address":"192.0.2.7","nodeFunctionality":"SMF"},
"invocationTimeStamp":"2027-01-05T12:00:01.25Z","invocationSequenceNumber":1,"notifyUri":"https://192.0.2.7:8000/nsmf-callback/notify",
"multipleUnitUsage":[{"ratingGroup":1,"requestedUnit":{"totalVolume":1000000},"usedUnitContainer":[{"quotaManagementIndicator":"ONLINE_CHARGING",
"triggers":[{"triggerType":"QUOTA_THRESHOLD","triggerCategory":"IMMEDIATE_REPORT"}],"triggerTimestamp":"2027-01-05T12:00:01Z","totalVolume":800000,"localSequenceNumber":1}]}],
"pDUSessionChargingInformation":{"chargingId":7,"userInformation":{"servedGPSI":"msisdn-447700900001"},
"pduSessionInformation":{"pduSessionID":1,"pduType":"IPV4","ratType":"NR","dnnId":"internet","servingCNPlmnId":{"mcc":"001","mnc":"01"}}}}`
)

// serve takes a request as far as its answer, with rules that grant all that is wanted.
func serve(path string, text, out []byte) (*Request, []byte) {
	r, problem := new(Options).Read(path, text)
	if problem != nil {
		return nil, problem.Append(out)
	}
	call, answer := new(charging.Terms).CallOf(&r.Request)
	if answer == nil {
		reply := tariff.Credit{ValidFor: 150}
		for _, use := range call.Args.Services {
			reply.Grants = append(reply.Grants, tariff.Grant{Units: use.Want})
		}
		answer = call.Answer(&client.Answer{Outcome: client.OK}, &reply)
	}
	if problem := r.ProblemOf(answer); problem != nil {
		return nil, problem.Append(out)
	}
	return r, r.Append(out, answer, time.Now())
}

// FuzzRequest checks that every answer is JSON, and that a create's reference leads back to its session.
func FuzzRequest(f *testing.F) {
	f.Add(Path, []byte(report))
	f.Add(update, []byte(report))
	f.Add(Path, []byte(`{"subscriberIdentifier":"msisdn-44","nfConsumerIdentification":{},"invocationTimeStamp":"2027-01-05T12:00:01Z","oneTimeEvent":true,"sMSChargingInformation":{}}`))
	f.Add(update, []byte(`{"nfConsumerIdentification":{},"invocationTimeStamp":"2027-01-05T12:00:01Z","multipleUnitUsage":[{"ratingGroup":1,"uPFID":"\"","requestedUnit":{"time":1}}]}`))
	f.Fuzz(func(t *testing.T, path string, text []byte) {
		fuzzing.LimitMemory(t, 4<<20+1000*len(text))
		r, out := serve(path, text, nil)
		if released := r != nil && r.Kind == charging.Termination; !released && !json.Valid(out) {
			t.Fatalf("the answer is %s", out)
		}
		if r == nil || r.Kind != charging.Initial {
			return
		}
		if next, problem := new(Options).Read(r.Location()+"/release", text); problem != nil || next.Name != r.Name || next.session != r.session {
			t.Fatalf("%s led to %+v, %+v", r.Location(), next, problem)
		}
	})
}

func TestARequestIsKeptOnlyAsFarAsItsMemoryIsCounted(t *testing.T) {
	withEntries := func(entry string) []byte {
		return []byte(strings.Replace(report, `"multipleUnitUsage":[`, `"multipleUnitUsage":[`+strings.Repeat(entry+",", 800), 1))
	}
	if r, problem := new(Options).Read(update, withEntries("{}")); problem == nil || len(r.entries)+len(r.Services) > 0 || r.Kind != charging.Update {
		t.Errorf("a malformed request got %v, and kept %d entries", problem, len(r.entries))
	}
	if r, problem := new(Options).Read(update, withEntries(`{"ratingGroup":1}`)); problem != nil || !r.Long {
		t.Errorf("a short request of many entries got %v, or does not count as long", problem)
	}
}

func BenchmarkTranslation(b *testing.B) {
	for name, path := range map[string]string{"update": update, "create": Path} {
		b.Run(name, func(b *testing.B) {
			text, out := []byte(report), make([]byte, 0, 1024)
			for b.Loop() {
				if r, out := serve(path, text, out); r == nil {
					b.Fatalf("%s", out)
				}
			}
		})
	}
}

func TestABodysHashKeepsAllButItsSpellingAndItsMark(t *testing.T) {
	seen := map[uint64]int{}
	for i, alike := range [][]string{
		{`{"a":1,"b":{"c":"x","d":[1,2]}}`, ` {"b": {"d": [1, 2], "\u0063": "\u0078"}, "RetransmissionIndicator": true, "a": 1} `},
		{`{"a":1,"b":{"c":"x","d":[2,1]}}`}, {`{"a":"1","b":{"c":"x","d":[1,2]}}`}, {`{"a":1,"b":{"c":"x"},"d":[1,2]}`},
		{`{"a":1,"b":2}`}, {`{"a":2,"b":1}`}, {`{"a":{}}`}, {`{"a":[]}`}, {`{"a":[[]]}`}, {`{"a":null}`}, {`{"a":""}`}, {`{"a":"\""}`},
		{`{"a":{"retransmissionIndicator":true}}`}, {`{}`, `{"retransmissionIndicator":false}`},
	} {
		hash := hashOf([]byte(alike[0]))
		if earlier, found := seen[hash]; found || hashOf([]byte(alike[len(alike)-1])) != hash {
			t.Errorf("%s differ, or are taken for case %d", alike, earlier)
		}
		seen[hash] = i
	}
}
