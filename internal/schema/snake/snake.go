// Package snake names a Go field that has no json tag. Rules and their callers
// must do that alike. It is compiled into every module, so it imports nothing.
package snake

// Case turns SMSCount into sms_count.
func Case(name string) string {
	upper := func(i int) bool { return 'A' <= name[i] && name[i] <= 'Z' }
	lower := func(i int) bool { return i < len(name) && 'a' <= name[i] && name[i] <= 'z' }
	var out []byte
	for i, c := range []byte(name) {
		if upper(i) {
			if i > 0 && name[i-1] != '_' && (!upper(i-1) || lower(i+1)) {
				out = append(out, '_')
			}
			c += 'a' - 'A'
		}
		out = append(out, c)
	}
	return string(out)
}
