package snake

import "testing"

func TestCase(t *testing.T) {
	for name, want := range map[string]string{"ID": "id", "SMSUsed": "sms_used", "ToppedUpAt": "topped_up_at",
		"AccountID": "account_id", "Zone2Rate": "zone2_rate", "A_B": "a_b"} {
		if got := Case(name); got != want {
			t.Errorf("%s became %s, want %s", name, got, want)
		}
	}
}
