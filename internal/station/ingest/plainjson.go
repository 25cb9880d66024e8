package ingest

// Nearly all senders write flat objects with no escapes. Those are scanned here in a third of the time that a general decoder takes.
// Anything else, and every mistake, is left to that decoder. Each function returns the place after what it has read, or notPlain.

const notPlain = 1 << 30

// plain tries to read a body that is {"readings": [...]} with only flat readings, and reports whether it could. The body of an
// MQTT message may also be a single flat reading.
func (d *decoder) plain() bool {
	b := d.body
	name := after(b, 0, '{')
	at := afterString(b, name)
	if at == notPlain || string(b[name:at]) != `"readings"` {
		return d.isMessage && d.plainReading(0) == len(b)
	}
	at = d.plainReading(after(b, after(b, at, ':'), '['))
	for at < len(b) && b[at] == ',' && d.count() < maxRequestReadings {
		at = d.plainReading(at + 1)
	}
	return after(b, after(b, at, ']'), '}') == len(b)
}

func (d *decoder) plainReading(at int) int {
	var f fields
	b := d.body
	for at = after(b, at, '{'); ; at = skipSpace(b, at+1) {
		nameEnd := afterString(b, at)
		value := after(b, nameEnd, ':')
		end := afterScalar(b, value)
		if end == notPlain {
			return notPlain
		}
		if field := fieldOf(b[at+1 : nameEnd-1]); field >= 0 {
			f[field] = b[value:end]
		} else if string(b[at:nameEnd]) == `"readings"` {
			return notPlain
		}
		at = skipSpace(b, end)
		if at == len(b) || b[at] != ',' {
			d.add(&f)
			return after(b, at, '}')
		}
	}
}

func skipSpace(b []byte, at int) int {
	for at < len(b) && b[at] <= ' ' && (b[at] == ' ' || b[at] == '\n' || b[at] == '\t' || b[at] == '\r') {
		at++
	}
	return at
}

// after reads one character, and the space around it.
func after(b []byte, at int, c byte) int {
	at = skipSpace(b, at)
	if at < len(b) && b[at] == c {
		return skipSpace(b, at+1)
	}
	return notPlain
}

func afterString(b []byte, at int) int {
	if at >= len(b) || b[at] != '"' {
		return notPlain
	}
	for i, c := range b[at+1:] {
		if c == '"' {
			return at + i + 2
		} else if c < ' ' || c == '\\' {
			break
		}
	}
	return notPlain
}

func afterScalar(b []byte, at int) int {
	switch {
	case at >= len(b) || b[at] == '"':
		return afterString(b, at)
	case b[at] <= '9':
		return afterNumber(b, at)
	}
	for _, word := range [...]string{"null", "true", "false"} {
		if end := at + len(word); end <= len(b) && string(b[at:end]) == word {
			return end
		}
	}
	return notPlain
}

func afterNumber(b []byte, at int) int {
	is := func(one, other byte) bool { return at < len(b) && (b[at] == one || b[at] == other) }
	if is('-', '-') {
		at++
	}
	if is('0', '0') {
		at++
	} else {
		at = afterDigits(b, at)
	}
	if is('.', '.') {
		at = afterDigits(b, at+1)
	}
	if is('e', 'E') {
		at++
		if is('+', '-') {
			at++
		}
		at = afterDigits(b, at)
	}
	return at
}

func afterDigits(b []byte, at int) int {
	end := at
	for end < len(b) && b[end]-'0' <= 9 {
		end++
	}
	if end == at {
		return notPlain
	}
	return end
}
