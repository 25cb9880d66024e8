package streets

import (
	"slices"
	"strings"
)

// leftZones are the time zones, or the beginnings of their names, of the larger countries where traffic keeps left.
var leftZones = []string{
	"Europe/London", "Europe/Dublin", "Europe/Malta", "Europe/Jersey", "Europe/Guernsey", "Europe/Isle_of_Man", "Asia/Nicosia", "Asia/Famagusta",
	"Asia/Tokyo", "Asia/Hong_Kong", "Asia/Macau", "Asia/Singapore", "Asia/Kuala_Lumpur", "Asia/Kuching", "Asia/Brunei", "Asia/Bangkok", "Asia/Dili",
	"Asia/Jakarta", "Asia/Pontianak", "Asia/Makassar", "Asia/Jayapura", "Asia/Kolkata", "Asia/Karachi", "Asia/Dhaka", "Asia/Colombo", "Asia/Kathmandu", "Asia/Thimphu",
	"Africa/Johannesburg", "Africa/Nairobi", "Africa/Kampala", "Africa/Dar_es_Salaam", "Africa/Lusaka", "Africa/Harare", "Africa/Maputo", "Africa/Blantyre",
	"Africa/Gaborone", "Africa/Windhoek", "Africa/Maseru", "Africa/Mbabane", "Indian/Mauritius",
	"Australia/", "Pacific/Auckland", "Pacific/Port_Moresby", "Pacific/Fiji", "America/Jamaica", "America/Port_of_Spain", "America/Guyana", "America/Paramaribo",
}

// KeepsLeft reports whether traffic keeps left in a time zone. It is only a default: the side decides no more than ties.
func KeepsLeft(zone string) bool {
	return slices.ContainsFunc(leftZones, func(left string) bool { return strings.HasPrefix(zone, left) })
}
