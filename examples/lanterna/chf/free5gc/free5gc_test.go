// Package free5gc puts the 5G gateway before free5GC's generated client, which we did not write.
// It is a module of its own, so that nothing else depends on that.
package free5gc

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/free5gc/openapi"
	"github.com/free5gc/openapi/chf/ConvergedCharging"
	"github.com/free5gc/openapi/models"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/servertest"
)

type (
	request = models.ChfConvergedChargingChargingDataRequest
	entry   = models.ChfConvergedChargingMultipleUnitUsage
)

const ada = "447700900001"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// An smf has found a real gateway through an NRF, as free5GC's does.
type smf struct {
	*testing.T
	ledger  *servertest.Manual
	cluster *client.Client
	chf     *ConvergedCharging.DefaultApiService
}

func newSMF(t *testing.T, program string, money int64) *smf {
	module, err := build.Module(t.Context(), "../../v1")
	must(t, err)
	s := &smf{T: t, ledger: servertest.StartManual(t, release.Highest, false, module)}
	address := s.ledger.Serve(s.ledger)
	s.cluster, err = client.New(client.Addresses(address))
	must(t, err)
	t.Cleanup(s.cluster.Close)
	_, err = s.cluster.Call(t.Context(), "open", tariff.Lookup{Account: ada}, nil)
	must(t, err)
	_, err = s.cluster.Call(t.Context(), "topup", tariff.Payment{Account: ada, Amount: money}, nil)
	must(t, err)

	profiles := make(chan []byte, 1)
	nrf := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			profile, _ := io.ReadAll(r.Body)
			profiles <- profile
		}
	}))
	nrf.Config.Protocols = new(http.Protocols)
	nrf.Config.Protocols.SetUnencryptedHTTP2(true)
	nrf.Start()
	t.Cleanup(nrf.Close)
	gateway := exec.CommandContext(t.Context(), program, "--listen", "127.0.0.1:0", "--addr", address, "--nrf", nrf.URL, "--free5gc")
	gateway.Stderr = t.Output()
	stdout, err := gateway.StdoutPipe()
	must(t, errors.Join(err, gateway.Start()))
	t.Cleanup(func() { gateway.Wait() })
	if line, _ := bufio.NewReader(stdout).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("the gateway printed %q", line)
	}

	var profile models.NrfNfManagementNfProfile
	strict := json.NewDecoder(bytes.NewReader(<-profiles))
	strict.DisallowUnknownFields()
	must(t, strict.Decode(&profile))
	service := profile.NfServices[0]
	if profile.NfType != models.NrfNfManagementNfType_CHF || service.ServiceName != models.ServiceName_NCHF_CONVERGEDCHARGING {
		t.Fatalf("the profile is %+v", profile)
	}
	configuration := ConvergedCharging.NewConfiguration()
	configuration.SetBasePath(service.ApiPrefix)
	s.chf = ConvergedCharging.NewAPIClient(configuration).DefaultApi
	return s
}

// request returns one that is made a moment after the last.
func (s *smf) request(number int32, entries ...entry) *request {
	s.ledger.Set(s.ledger.Now().Add(20 * time.Millisecond))
	return &request{
		ChargingId: 1, SubscriberIdentifier: "imsi-001010000000001", InvocationTimeStamp: new(s.ledger.Now()), InvocationSequenceNumber: number, MultipleUnitUsage: entries,
		NfConsumerIdentification: &models.ChfConvergedChargingNfIdentification{NodeFunctionality: models.ChfConvergedChargingNodeFunctionality_SMF, NFName: "SMF"},
		PDUSessionChargingInformation: &models.ChfConvergedChargingPduSessionChargingInformation{
			ChargingId: 1, UserInformation: &models.ChfConvergedChargingUserInformation{ServedGPSI: "msisdn-" + ada},
			PduSessionInformation: &models.ChfConvergedChargingPduSessionInformation{PduSessionID: 1, DnnId: "internet"},
		},
	}
}

// report has the shape of free5GC's SMF, which repeats the total that it wants as each direction's.
func report(used int32) entry {
	return entry{
		RatingGroup: 1, UPFID: "4c1ba0b2-6b1e-4a0c-9a5e-2f3d0a7c9e11", RequestedUnit: &models.RequestedUnit{TotalVolume: 50_000, UplinkVolume: 50_000, DownlinkVolume: 50_000},
		UsedUnitContainer: []models.ChfConvergedChargingUsedUnitContainer{{TotalVolume: used, UplinkVolume: used / 4, DownlinkVolume: used - used/4}},
	}
}

func (s *smf) create(r *request) (*ConvergedCharging.PostChargingDataResponse, error) {
	return s.chf.PostChargingData(s.Context(), &ConvergedCharging.PostChargingDataRequest{ChfConvergedChargingChargingDataRequest: r})
}

func (s *smf) open() *string {
	created, err := s.create(s.request(0))
	must(s.T, err)
	return new(path.Base(created.Location))
}

func (s *smf) update(ref *string, r *request) models.MultipleUnitInformation {
	got, err := s.chf.UpdateChargingData(s.Context(), &ConvergedCharging.UpdateChargingDataRequest{ChargingDataRef: ref, ChfConvergedChargingChargingDataRequest: r})
	must(s.T, err)
	return got.ChfConvergedChargingChargingDataResponse.MultipleUnitInformation[0]
}

func (s *smf) release(ref *string, r *request) error {
	_, err := s.chf.ReleaseChargingData(s.Context(), &ConvergedCharging.ReleaseChargingDataRequest{ChargingDataRef: ref, ChfConvergedChargingChargingDataRequest: r})
	return err
}

func (s *smf) paid(kilobytes, messages int64) {
	s.Helper()
	var account tariff.Statement
	_, err := s.cluster.Call(s.Context(), "account", tariff.Lookup{Account: ada}, &account)
	if must(s.T, err); account.DataUsed != kilobytes || account.SMSUsed != messages {
		s.Errorf("%d kB and %d messages were charged, and not %d and %d", account.DataUsed, account.SMSUsed, kilobytes, messages)
	}
}

func (s *smf) refused(err error, status int, cause string) {
	s.Helper()
	failure, _ := errors.AsType[openapi.GenericOpenAPIError](err)
	if read, _ := json.Marshal(failure.Model()); failure.ErrorStatus != status || !bytes.Contains(read, []byte(cause)) {
		s.Errorf("got %v with %s, and not %d %s", err, read, status, cause)
	}
}

func TestFree5GCsClient(t *testing.T) {
	program := filepath.Join(t.TempDir(), "chf")
	if out, err := exec.Command("go", "build", "-C", "..", "-buildvcs=false", "-o", program).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for name, step := range map[string]int32{"with numbers": 1, "with none, as its SMF": 0} {
		t.Run(name, func(t *testing.T) {
			s := newSMF(t, program, 5_000_000)
			ref := s.open()
			for i := range int32(5) {
				r := s.request(step*(i+1), report(40_000))
				for _, r.RetransmissionIndicator = range []bool{false, true} {
					got := s.update(ref, r)
					if got.ResultCode != models.ChfConvergedChargingResultCode_SUCCESS || got.GrantedUnit.TotalVolume != 50_000 || got.VolumeQuotaThreshold != 10_000 ||
						got.ValidityTime != 150 || got.UPFID != report(0).UPFID || len(got.Triggers) != 3 {
						t.Fatalf("update %d got %+v", i, got)
					}
				}
			}
			last := s.request(step*6, report(3000))
			must(t, errors.Join(s.release(ref, last), s.release(ref, last)))
			s.refused(s.release(ref, s.request(step*7, report(1000))), 404, "CONTEXT_NOT_FOUND")
			s.paid(203, 0)
		})
	}
	t.Run("the money runs out", func(t *testing.T) {
		s := newSMF(t, program, 100)
		ref := s.open()
		final := s.update(ref, s.request(0, report(0)))
		none := s.update(ref, s.request(0, report(final.GrantedUnit.TotalVolume)))
		if final.FinalUnitIndication.FinalUnitAction != models.FinalUnitAction_TERMINATE || none.ResultCode != models.ChfConvergedChargingResultCode_QUOTA_LIMIT_REACHED ||
			none.GrantedUnit != nil || none.Triggers[0].TriggerType != models.ChfConvergedChargingTriggerType_QUOTA_EXHAUSTED {
			t.Errorf("the updates got %+v and %+v", final, none)
		}
		_, err := s.create(s.request(0, entry{RatingGroup: 1, RequestedUnit: &models.RequestedUnit{}}))
		s.refused(err, 403, "QUOTA_LIMIT_REACHED")
	})
	t.Run("events", func(t *testing.T) {
		s := newSMF(t, program, 50_000)
		event := func(id int32) *request {
			r := s.request(0, entry{RatingGroup: 2, RequestedUnit: &models.RequestedUnit{ServiceSpecificUnits: 1}})
			r.ChargingId, r.OneTimeEvent, r.OneTimeEventType, r.SMSChargingInformation = id, true, models.OneTimeEventType_IEC, &models.SmsChargingInformation{}
			return r
		}
		first := event(1)
		for range 2 {
			_, err := s.create(first)
			must(t, err)
		}
		_, err := s.create(event(2))
		s.refused(err, 403, "QUOTA_LIMIT_REACHED")
		s.paid(0, 1)
	})
}
