package datetime

import (
	"archive/zip"
	_ "embed" // for zoneArchive
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// zoneArchive is release 2025c of the IANA Time Zone Database (public domain), as Go distributes it
// in lib/time. time.LoadLocation prefers the database of the operating system even if time/tzdata is
// linked, so replicas could disagree. Replacing the archive changes the results of replay.
//
//go:embed zoneinfo.zip
var zoneArchive string

// maxZoneHours bounds the offset of a POSIX time zone.
const maxZoneHours = 167

// abbreviationMinutes holds the offsets of common abbreviations, as in PostgreSQL's default set.
var abbreviationMinutes = map[string]int{
	"z": 0, "zulu": 0, "utc": 0, "gmt": 0, "wet": 0, "bst": 60, "cet": 60, "cest": 120, "met": 60, "eet": 120,
	"eest": 180, "jst": 540, "kst": 540, "awst": 480, "acst": 570, "aest": 600, "aedt": 660, "brt": -180,
	"est": -300, "edt": -240, "cst": -360, "cdt": -300, "mst": -420, "mdt": -360, "pst": -480, "pdt": -420,
}

// getZoneLoaders maps each lowercase name in zoneArchive to a function that decodes the zone once.
var getZoneLoaders = sync.OnceValue(func() map[string]func() (*time.Location, error) {
	archive, err := zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive)))
	if err != nil {
		panic(fmt.Sprintf("datetime: embedded zoneinfo.zip is corrupt: %v", err))
	}
	loaders := map[string]func() (*time.Location, error){}
	for _, file := range archive.File {
		for _, name := range [...]string{file.Name, AddISOIntervals(file.Name)} {
			loaders[strings.ToLower(name)] = sync.OnceValues(func() (*time.Location, error) {
				data, err := fs.ReadFile(archive, file.Name)
				if err != nil {
					return nil, err
				}
				return time.LoadLocationFromTZData(name, data)
			})
		}
	}
	return loaders
})

// LoadZone resolves a value of the TimeZone setting: a number of hours east of UTC, an IANA name in
// any case, or a POSIX zone without daylight saving time. The String of the result is what
// PostgreSQL shows, and loads an equivalent zone.
func LoadZone(name string) (*time.Location, error) {
	if name == "UTC" {
		return time.UTC, nil
	}
	if plainName, hasSuffix := strings.CutSuffix(name, isoIntervalSuffix); hasSuffix {
		return loadISOIntervalZone(plainName)
	}
	if hours, err := strconv.ParseFloat(name, 64); err == nil && hours >= -maxZoneHours && hours <= maxZoneHours {
		offset := int64(hours * 3600)
		east := string(appendOffset(nil, offset, false))
		oppositeSign := "-"
		if offset < 0 {
			oppositeSign = "+"
		}
		return time.FixedZone("<"+east+">"+oppositeSign+east[1:], int(offset)), nil
	}
	return loadNamedZone(name)
}

// LookupZone resolves a time zone in timestamp input or AT TIME ZONE: an abbreviation, an IANA name
// or a POSIX zone.
func LookupZone(name string) (*time.Location, error) {
	if minutes, isKnown := abbreviationMinutes[strings.ToLower(name)]; isKnown {
		return time.FixedZone("", minutes*60), nil
	}
	return loadNamedZone(name)
}

func loadNamedZone(name string) (*time.Location, error) {
	lowercase := strings.ToLower(name)
	if load := getZoneLoaders()[lowercase]; load != nil {
		return load()
	}
	s := scanner(lowercase)
	if s.consumeByte("<") != 0 {
		s.consumeRun(letterSet + digitSet + "+-:")
		s.consumeByte(">")
	} else {
		s.consumeRun(letterSet)
	}
	sign, digits := s.consumeSign(), s.consumeRun(digitSet)
	hours := parseDigits(digits)
	minutes, seconds := s.consumeOffsetTail()
	if s != "" || digits == "" || hours > maxZoneHours || minutes >= 60 || seconds >= 60 || len(name) > maxInputLength {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, `time zone "%s" not recognized`, name)
	}
	// A POSIX offset is positive west of UTC.
	return time.FixedZone(strings.ToUpper(name), int(-sign*(hours*3600+minutes*60+seconds))), nil
}
