package station

import "github.com/gridline/gridline/internal/station/admission"

var (
	xBusy       = admission.X("BUSY", 1) > 0
	xResign     = admission.X("RESIGN", 1) > 0
	xStragglers = admission.X("STRAGGLERS", 1) > 0
	xPatient    = admission.X("PATIENT", 1) > 0
	xExtra      = admission.X("EXTRA", 1) > 0
	xWindow     = admission.X("WINDOW", 0) > 0
)
