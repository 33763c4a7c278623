package gan

import (
	"encoding/binary"

	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/gan/record"
)

var x = network.X

func (p *pretraining) loadTeacherOnly() error {
	encoded := p.task.GetPreviousBase()
	values, _ := record.Decode(encoded[4:4+binary.LittleEndian.Uint32(encoded)], &p.baseHeader)
	p.preparer, p.teacher = p.newTeacher()
	return p.teacher.ListParameters().SetValues(values[:p.teacher.ListParameters().CountValues()])
}
