# "1st Ave" was taken for 21st Avenue, and streets at a roundabout did not meet

Fixed. Wrong answer.

**Found by** an independent test with inputs like those of public bug reports.

**How it showed.** A route of 4,400 m was given as 400 m. "Main Street & Quay" got 404, though a segment was named after that junction.

**Cause.** A name was found anywhere inside a word, and the nearest of all the streets that fitted was taken. A junction needed a shared vertex, while segments are named after streets up to 60 m away.

**Fix.** A name must begin words, and a name that fits several streets is refused with the choices. Streets that share no vertex meet where roads join them within the same 60 m.

**Cost.** A short name that was accepted may now be refused.

**Tests.** `TestANameIsFoundByTheStartsOfItsWordsAndMustFitOneStreet`, `TestStreetsMeetAtARoundabout`.
