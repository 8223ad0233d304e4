# A sheet took `4,477` for a prefix

**Found by** saving a sheet from LibreOffice with a number format on every cell, by a model.

**Cause.** A key is exact text, and only the exponent form was known as a spoilt one. No phone number begins with `4,477`, so calls took the price of `44`.

**Fix.** A key that is a whole number with thousands marks, a fraction of zeros or a currency's sign is refused, unless it is marked as text.
Comparing with the active sheet would have missed a first upload and a new prefix. To spare addresses and version numbers, a mark is allowed if another key, such as `10.0.0.1` or `1.5`, has it and cannot be a formatted whole number.

**Since.** Another model wrote one sheet in 43 ways, and found two more keys that loaded and matched no number: a failed formula's `#N/A` or `#REF!`, and full-width digits. Both are now refused in the same way.

**Tests.** `TestAKeyInANumberFormatIsRefused`, `TestAKeyThatIsAnErrorOrHasWideDigitsIsRefused` and `TestAKeyWhoseMarksAreMeantIsKept`.
