# Webhooks with a space in the query, or a disguised dot segment, were accepted

Fixed. Security.

**How it showed.** `?a= b`, `..%3Fx` and `..%23x` passed, although spaces and hidden dot segments are promised to be refused.

**Cause.** The query was not looked at, and an escaped `?` or `#` counted as plain.

**Fix.** Both are refused.

**Cost.** A rule that has such a URL gets a delivery error until it is replaced.

**Test.** `TestWebhooksLieUnderAnAllowedPrefix` in internal/gateway/alert.
