package node

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPatientWriterWaitsButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer postponeCollection()()
		var written bytes.Buffer
		var writing sync.WaitGroup
		began := time.Now()
		writing.Go(func() { patientWriter{&written}.Write([]byte("state")) })
		if writing.Wait(); written.Len() == 0 || time.Since(began) < longestPostponement {
			t.Errorf("it wrote %q after %v", &written, time.Since(began))
		}
	})
}
