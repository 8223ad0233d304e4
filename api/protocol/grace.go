package protocol

import "time"

// Grace is how long the receipt of a caller's own key outlasts the time that its answers state. A copy
// that is sent before that time therefore finds the receipt, if its deadline is at most this far away.
const Grace = time.Minute

// ArrivalWait is how far ahead a deadline lies if it is set when a request arrives. The rest of Grace is for its way there.
const ArrivalWait = 45 * time.Second
