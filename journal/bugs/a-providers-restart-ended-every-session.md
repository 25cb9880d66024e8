# A provider's restart ended every session

**Found by** the tester of [the checks of sessions](access-outlasts-its-removal.md), which caused it. It was never released.

**How it showed.** A real Keycloak was killed, and came back without its sessions. At the next check everybody was signed out of Gridline. So was a person who only signed out at the provider. A session is promised to outlast a dead provider, and to last its `session_minutes`.

**Cause.** Any `invalid_grant` counted as a removal, unless the token was known to have expired or been used. By the code, so did a renewal that names no groups, which OpenID Connect allows.

**Fix.** By default a session ends only on the provider's word about its person: fewer rights, or a refusal that calls them disabled or unknown. Groups that are absent count once an earlier renewal has named some. The earlier rule is the setting `end_with_provider`.

**Cost.** By default a person who is deleted keeps their session until it expires or is revoked, as in 0.8.0. So does one who loses their last group before the first check.

**Test.** `TestASessionOutlastsTheProvidersOwn`, `TestASessionOutlastsRenewalsThatNameNoGroups`.
