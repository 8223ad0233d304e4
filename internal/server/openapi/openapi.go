// Package openapi describes one version's methods in OpenAPI 3.0, for code generators, gateways and validators.
package openapi

import (
	"fmt"
	"math"

	"example.com/rulebook/internal/schema"
)

// object is a piece of JSON.
type object = map[string]any

// Document returns the description, ready to be encoded as JSON. With quoted, it
// describes the calls that have ?integers=strings, whose 64-bit integers are strings.
func Document(rules *schema.Description, version uint32, quoted bool) any {
	parameters := []any{
		ref("parameters", "IdempotencyKey"), ref("parameters", "IdempotencyLifetime"),
		ref("parameters", "IdempotencyFirstSent"), ref("parameters", "IdempotencyDeadline"),
	}
	if quoted {
		parameters = append(parameters, object{
			"name": "integers", "in": "query", "required": true, "schema": object{"type": "string", "enum": []string{"strings"}},
			"description": "Asks for the reply's 64-bit integers as strings.",
		})
	}
	paths, schemas := object{}, object{"Refusal": refusal(), "Failed": answer([]string{"failed"}, object{"type": "object", "maxProperties": 0})}
	for _, m := range rules.Methods {
		schemas[m.Name+"Arguments"] = style{quoted: quoted}.of(m.Args)
		schemas[m.Name+"Answer"] = answer([]string{"ok", "declined"}, style{quoted: quoted, reply: true}.of(m.Reply))
		paths["/v1/call/"+m.Name] = object{"post": object{
			"operationId": m.Name, "description": m.Doc, "parameters": parameters, "x-read-only": m.ReadOnly,
			"requestBody": object{"content": asJSON(ref("schemas", m.Name+"Arguments")), "required": m.Args.CheckRequired(nil) != nil},
			"responses": object{
				"200": object{
					"description": "The call was ordered and saved. Only the outcome `ok` changes any record.",
					"content":     asJSON(object{"oneOf": []any{ref("schemas", m.Name+"Answer"), ref("schemas", "Failed")}}),
				},
				"4XX": ref("responses", "Refused"), "503": ref("responses", "Unavailable"),
			},
		}}
	}
	return object{
		"openapi": "3.0.3",
		"info": object{
			"title": rules.Name, "version": fmt.Sprint(version),
			"description": "The methods of one version of the rules. Any replica serves them, over mutual TLS unless it is one of `rulebook dev`. " +
				"An answer has the reply of the version that it names, which during an upgrade may be another.",
		},
		"servers":    []any{object{"url": "/"}},
		"paths":      paths,
		"components": object{"schemas": schemas, "parameters": keyParameters(), "responses": refusals()},
	}
}

func ref(kind, name string) object { return object{"$ref": "#/components/" + kind + "/" + name} }

func asJSON(body object) object { return object{"application/json": object{"schema": body}} }

func typed(kind, description string) object { return object{"type": kind, "description": description} }

func keyParameters() object {
	return object{
		"IdempotencyKey": object{
			"name": "Idempotency-Key", "in": "header", "schema": object{"type": "string", "minLength": 1},
			"description": "Until the answer's `kept_until`, a call with the same key gets the same answer, and does not run again.",
		},
		"IdempotencyLifetime": object{
			"name": "Idempotency-Lifetime", "in": "header", "schema": object{"type": "integer", "minimum": 1},
			"description": "For how many seconds the key is kept. The default is 300.",
		},
		"IdempotencyDeadline": object{
			"name": "Idempotency-Deadline", "in": "header", "schema": object{"type": "string", "format": "date-time"},
			"description": "The call does not run after this time. Without `Idempotency-First-Sent`, keep it within a minute of sending.",
		},
		"IdempotencyFirstSent": object{
			"name": "Idempotency-First-Sent", "in": "header", "schema": object{"type": "string", "format": "date-time"},
			"description": "When the first request with this key was sent. Repeat it and the lifetime in every copy. The call then runs only " +
				"within the key's lifetime of that time, or within a minute if that is longer, so no copy runs twice however late it comes.",
		},
	}
}

func answer(outcomes []string, reply object) object {
	return object{
		"type": "object", "required": []string{"index", "history", "version", "time", "outcome", "reply"},
		"properties": object{
			"index":      object{"type": "integer", "format": "int64", "description": "The call's place in the order of all commands."},
			"history":    typed("string", "Changes only with an operator's override or a restore."),
			"version":    typed("integer", "The version of the rules that ran the call."),
			"time":       object{"type": "string", "format": "date-time", "description": "The call's logged time."},
			"kept_until": object{"type": "string", "format": "date-time", "description": "How long its key is kept, if it had one."},
			"outcome":    object{"type": "string", "enum": outcomes},
			"reason":     typed("string", "Why it was declined, or failed."),
			"reply":      reply,
		},
	}
}

func refusal() object {
	return object{
		"type": "object", "required": []string{"code", "message", "retryable", "unknown"},
		"properties": object{
			"code":      typed("string", "A fixed word, such as `bad_arguments` or `overloaded`."),
			"message":   typed("string", "What happened, and what to do."),
			"retryable": typed("boolean", "The same call may succeed later, or at another replica."),
			"unknown":   typed("boolean", "The call may have run, or may yet. Otherwise this request changed nothing."),
		},
	}
}

func refusals() object {
	body := asJSON(ref("schemas", "Refusal"))
	return object{
		"Refused": object{"description": "The call cannot succeed as it is.", "content": body},
		"Unavailable": object{
			"description": "Send the call again under the same key, later or to another replica.", "content": body,
			"headers": object{"Retry-After": object{"required": true, "description": "In seconds.", "schema": object{"type": "integer"}}},
		},
	}
}

// style says how values are written. A reply has every field, and arguments may leave out any that is not required.
type style struct{ quoted, reply bool }

var ranges = map[schema.Kind][2]int64{
	schema.Int8: {math.MinInt8, math.MaxInt8}, schema.Int16: {math.MinInt16, math.MaxInt16}, schema.Int32: {math.MinInt32, math.MaxInt32},
	schema.Uint8: {0, math.MaxUint8}, schema.Uint16: {0, math.MaxUint16}, schema.Uint32: {0, math.MaxUint32},
}

// of returns the schema of a type.
func (s style) of(t *schema.Type) object {
	switch t.Kind {
	case schema.Bool:
		return object{"type": "boolean"}
	case schema.Int64, schema.Uint64:
		return s.wide(t.Kind)
	case schema.Float64:
		return object{"oneOf": []any{object{"type": "number", "format": "double"}, object{"type": "string", "enum": []string{"NaN", "+Inf", "-Inf"}}}}
	case schema.String:
		return object{"type": "string"}
	case schema.Bytes:
		return object{"type": "string", "format": "byte"}
	case schema.Slice, schema.Array:
		return s.list(t)
	case schema.Struct:
		return s.fields(t)
	case schema.Uint32:
		return object{"type": "integer", "format": "int64", "minimum": 0, "maximum": ranges[t.Kind][1]}
	}
	return object{"type": "integer", "format": "int32", "minimum": ranges[t.Kind][0], "maximum": ranges[t.Kind][1]}
}

func (s style) wide(kind schema.Kind) object {
	integer := object{"type": "integer", "format": kind.String()}
	switch {
	case s.quoted && kind == schema.Int64:
		integer["type"], integer["pattern"] = "string", "^-?[0-9]+$"
	case s.quoted:
		integer["type"], integer["pattern"] = "string", "^[0-9]+$"
	case kind == schema.Uint64:
		integer["minimum"] = 0
	}
	return integer
}

func (s style) list(t *schema.Type) object {
	list := object{"type": "array", "items": s.of(t.Elem)}
	if t.Kind == schema.Array {
		if list["maxItems"] = t.Len; s.reply {
			list["minItems"] = t.Len
		}
	}
	return list
}

func (s style) fields(t *schema.Type) object {
	properties, names := object{}, []string{}
	for _, f := range t.Fields {
		properties[f.Name] = s.of(f.Type)
		if s.reply || f.Required {
			names = append(names, f.Name)
		}
	}
	fields := object{"type": "object", "properties": properties}
	if !s.reply {
		fields["additionalProperties"] = false
	}
	if len(names) > 0 {
		fields["required"] = names
	}
	return fields
}
