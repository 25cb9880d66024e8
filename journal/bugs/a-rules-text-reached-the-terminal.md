# A rule's text reached the operator's terminal as control codes

Fixed.

**Found by** an independent test of the guards.

**How it showed.** A rule that was put with `?idle=true` had ESC in its `query`, and erased lines of `gridline alert list`.

**Cause.** Those ids were checked only by looking them up, which is not done for an idle rule.

**Fix.** They are checked as ids. The commands quote any that were saved before, and a webhook's reply, which its owner chooses too. A backup's rule with such an id is now refused.

**Test.** `TestAnIdleRuleNamesNoIDWithControlCharacters`, `TestASavedRuleSendsTheTerminalNoControlCodes`.
