# A sign-in spent its code on a guess

**Found by** an independent test of the connections to outside services.

**How it showed.** A public client always got 403 at a mock provider that spends a code when it is first shown.

**Cause.** The OAuth library was left to guess how the client authenticates. It sent Basic with an empty secret, repeated every failed exchange in the form, and reported only the second error.

**Fix.** A public client uses the form. One with a secret goes by the provider's discovery document. If that allows both ways, Basic is tried, and then the form unless the code itself was refused. Both errors are shown. Trying only Basic would lock out clients that are registered for the form. The cost: a provider that announces only a way which it does not take no longer works.

**Test.** `TestACodeIsShownOnlyInWaysThatTheProviderMayTake`.
