package h2

import (
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// mostBlockBytes bounds a request's compressed headers. Up to there, too many cost only that request. Beyond, they end the connection.
const mostBlockBytes = 1 << 20

var requestPseudoFields = []string{":method", ":scheme", ":authority", ":path"}

// A headerReader joins and decodes blocks of headers. Only a connection's reader uses it.
//
// The framer can do that too, but stops decoding at its limit, and so must end the connection with all its other requests.
// With a higher limit it would hold memory that nobody is charged for.
type headerReader struct {
	decoder  *hpack.Decoder
	limit    int
	hold     func(bytes int)
	first    *http2.HeadersFrame // of the block that has begun
	joined   []byte              // its fragments, if it has several
	fields   []Field
	leftOver int // of the limit
}

func newHeaderReader(limit int, hold func(bytes int)) *headerReader {
	h := &headerReader{limit: limit, hold: hold}
	h.decoder = hpack.NewDecoder(tableBytes, h.add)
	return h
}

func (h *headerReader) add(field Field) {
	if h.leftOver -= int(field.Size()); h.leftOver < 0 {
		h.decoder.SetEmitEnabled(false) // It still keeps its table, which later requests need.
		return
	}
	h.fields = append(h.fields, field)
}

// join passes on what the framer has read, but puts a MetaHeadersFrame in the place of a frame that ends a block.
func (h *headerReader) join(frame http2.Frame, err error) (http2.Frame, error) {
	var fragment []byte
	var last bool
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		h.first, fragment, last = f, f.HeaderBlockFragment(), f.HeadersEnded()
		if last {
			return h.decode(fragment)
		}
	case *http2.ContinuationFrame: // The framer lets one come only within a block, and nothing else.
		fragment, last = f.HeaderBlockFragment(), f.HeadersEnded()
	default:
		return frame, err
	}
	if h.first == nil || len(h.joined)+len(fragment) > mostBlockBytes {
		return nil, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	before := cap(h.joined)
	h.joined = append(h.joined, fragment...)
	h.hold(cap(h.joined) - before)
	if !last {
		return frame, nil
	}
	block := h.joined
	h.joined = nil
	defer h.hold(-cap(block))
	return h.decode(block)
}

func (h *headerReader) decode(block []byte) (http2.Frame, error) {
	h.leftOver = h.limit
	h.decoder.SetEmitEnabled(true)
	_, err := h.decoder.Write(block)
	whole := &http2.MetaHeadersFrame{HeadersFrame: h.first, Fields: h.fields, Truncated: h.leftOver < 0}
	h.first, h.fields = nil, nil
	switch {
	case err != nil || h.decoder.Close() != nil:
		return nil, http2.ConnectionError(http2.ErrCodeCompression)
	case !wellFormed(whole.Fields):
		return nil, http2.StreamError{StreamID: whole.StreamID, Code: http2.ErrCodeProtocol}
	}
	return whole, nil
}

// wellFormed reports whether fields may stand in a request: first its pseudo-fields, each once, and then names in lower case.
func wellFormed(fields []Field) bool {
	seen, regular := 0, false // seen has a bit for each pseudo-field
	for _, field := range fields {
		if !httpguts.ValidHeaderFieldValue(field.Value) {
			return false
		}
		if !field.IsPseudo() {
			if !httpguts.ValidHeaderFieldName(field.Name) || strings.ToLower(field.Name) != field.Name {
				return false
			}
			regular = true
			continue
		}
		i := slices.Index(requestPseudoFields, field.Name)
		if regular || i < 0 || seen&(1<<i) != 0 {
			return false
		}
		seen |= 1 << i
	}
	return true
}
