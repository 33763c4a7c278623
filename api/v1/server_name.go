package apiv1

// NodeServerName is a DNS name in the certificate of every coordinator node, of any authority.
const NodeServerName = "coordinator.sketchmix.internal"
