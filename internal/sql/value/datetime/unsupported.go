package datetime

import (
	"regexp"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// zoneAbbreviations is PostgreSQL's default set. Only those in abbreviationMinutes are supported.
//
//nolint:misspell // The abbreviations are not English words.
var zoneAbbreviations = strings.Fields(`acdt acsst acst act acwst adt aedt aesst aest aft akdt akst almst almt amst amt anast anat arst art ast awsst awst
	azost azot azst azt bdst bdt bnt bort bot bra brst brt bst btt cadt cast cct cdt cest cet cetdst chadt chast chut ckt
	clst clt cot cst cxt davt ddut easst east eat edt eest eet eetdst egst egt est fet fjst fjt fkst fkt fnst fnt galt gamt
	gest get gft gilt gmt gyt hkt hst ict idt iot irkst irkt irt ist jayt jst kdt kgst kgt kost krast krat kst lhdt lhst
	ligt lint lkt magst magt mart mawt mdt mest mesz met metdst mez mht mmt mpt msd msk mst must mut mvt myt ndt nft novst
	novt npt nst nut nzdt nzst nzt omsst omst pdt pet petst pett pgt pht pkst pkt pmdt pmst pont pst pwt pyst pyt ret sadt
	sast sct sgt taht tft tjt tkt tmt tot trut tvt uct ulast ulat ut utc uyst uyt uzst uzt vet vlast vlat volt vut wadt
	wakt wast wat wdt wet wetdst wft wgst wgt xjt yakst yakt yapt yekst yekt z zulu`)

// dateWords are the other words of PostgreSQL's date input, apart from unsupportedKeywords.
var dateWords = strings.Fields(`am pm ad bc at on dst t y m d h mm s j jd julian sun sunday mon monday tue tues tuesday
	wed weds wednesday thu thur thurs thursday fri friday sat saturday`)

var (
	wordPattern  = regexp.MustCompile(`[a-z]+(/[a-z_/-]+)?`)
	clockPattern = regexp.MustCompile(`\d+(:\d*)+(\.\d*)?( *[+-][\d:]+)?`)
	// datePattern matches three numbers, a run of digits, a day of a year or a Julian day.
	datePattern = regexp.MustCompile(`\d+\D+\d+\D+\d+|\d{6}|\d{4}[ ./-]\d{3}|j[a-z]* *\d`)
	// extraNumberPattern matches a complete date and a number that is too short for a time.
	extraNumberPattern = regexp.MustCompile(`\d[./-]\d+[./-]\d+[ t]+\d{1,3}\b`)
	// isoIntervalPattern matches ISO 8601's alternative format, and a quantity with an exponent.
	isoIntervalPattern = regexp.MustCompile(`^P([\d.YMWDTHS:-]*\d(T[\d.HMS-]*)?|.*\d[eE][+-]?\d.*)$`)
)

// IsUnsupportedFormat reports whether text, which has a syntax error here, has the fields of a date or an
// interval in one of PostgreSQL's other formats. It does not check their values.
func IsUnsupportedFormat(text string, isInterval bool) bool {
	if len(text) > maxInputLength {
		return false
	}
	if isInterval {
		return isoIntervalPattern.MatchString(text)
	}
	text = strings.ToLower(text)
	date := clockPattern.ReplaceAllString(text, " ")
	return datePattern.MatchString(date) && !extraNumberPattern.MatchString(date) && !slices.ContainsFunc(wordPattern.FindAllString(text, -1), func(word string) bool {
		return !slices.Contains(dateWords, word) && !slices.Contains(zoneAbbreviations, word) && getZoneLoaders()[word] == nil
	})
}

// RefuseAbbreviation returns 0A000 if name, which LookupZone has not found, is a time zone in PostgreSQL.
func RefuseAbbreviation(name string) error {
	if slices.Contains(zoneAbbreviations, strings.ToLower(name)) {
		return sqlerr.NewUnsupported(`the time zone abbreviation "%s"`, name).WithHint("Use an IANA name, such as Europe/Paris.")
	}
	return nil
}

// daylightZonePattern matches a POSIX time zone with daylight saving time, such as EST5EDT,M3.2.0,M11.1.0.
var daylightZonePattern = regexp.MustCompile(`^([a-zA-Z]*|<[^>]*>)[-+]?\d+(:\d+){0,2}([a-zA-Z]+|<[^>]*>)([-+]?\d+(:\d+){0,2})?((,(J?\d+|M\d+\.\d\.\d)(/[-+]?[\d:]+)?){2})?$`)

// RefuseDaylightZone is RefuseAbbreviation for a POSIX time zone.
func RefuseDaylightZone(name string) error {
	if len(name) <= maxInputLength && daylightZonePattern.MatchString(name) {
		return sqlerr.NewUnsupported(`the POSIX time zone "%s", which has daylight saving time,`, name).WithHint("Use an IANA name, such as America/New_York.")
	}
	return nil
}
