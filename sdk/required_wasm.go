package sdk

import "reflect"

// requiredMark begins the last line of a doc, which lists the required arguments: see docs/module-interface.md.
const requiredMark = "\nrulebook:required"

// isRequired reads a field's tag.
func (d *describer) isRequired(f *reflect.StructField, where string) bool {
	tag, tagged := f.Tag.Lookup("rulebook")
	if tagged && tag != "required" {
		d.refuse(where + ` has the tag rulebook:"` + tag + `", and the only such tag is rulebook:"required"`)
	}
	return tagged
}

// doc describes the doc of a method or a job, whose arguments must be the latest message.
func (d *describer) doc(doc string) {
	if d.required != "" {
		doc += requiredMark + d.required
	}
	d.quote(`,"doc":`, doc)
}
