package server

import (
	"path"

	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// findRequestDescriptor returns nil if CoordinatorService has no such procedure.
func findRequestDescriptor(procedure string) protoreflect.MessageDescriptor {
	methods := apiv1.File_api_v1_coordinator_proto.Services().ByName("CoordinatorService").Methods()
	if method := methods.ByName(protoreflect.Name(path.Base(procedure))); method != nil {
		return method.Input()
	}
	return nil
}
