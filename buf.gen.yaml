version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: protoc-gen-connect-go
    out: .
    opt: paths=source_relative
  # Methods without reflection, for the messages that every upload passes through.
  - local: protoc-gen-go-vtproto
    out: .
    opt: paths=source_relative,features=size+marshal+unmarshal+unmarshal_unsafe+clone
    strategy: all
    types:
      - sketchmix.v1.SessionRequest
      - sketchmix.v1.SessionResponse
      - sketchmix.v1.UploadDeltaRequest
      - sketchmix.v1.UploadDeltaResponse
      - sketchmix.v1.GetVersionsRequest
      - sketchmix.v1.GetVersionsResponse
      - sketchmix.v1.GetDepositResponse
      - sketchmix.v1.AuditEvent
      - sketchmix.v1.CommitPoint
      - sketchmix.v1.Credit
      - sketchmix.state.v1.Command
      - sketchmix.state.v1.MixRecord
      - sketchmix.state.v1.StudioRecord
      - sketchmix.state.v1.Globals
      - sketchmix.state.v1.DepositList
      - sketchmix.state.v1.NodeAnnouncement
