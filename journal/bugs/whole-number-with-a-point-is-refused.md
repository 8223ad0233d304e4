# 5000.0 was refused as not a whole number

**Found by** an independent test, by a model.

**How it showed.** Python and pandas write whole numbers like that, and the refusal named a range in which the number lay.

**Cause.** Integers were parsed from digits alone.

**Fix.** A point or an exponent is taken if the number is exactly whole, and below 2^53. A larger one may have been rounded, and a quoted `"5.000"` may mean thousands, so those are refused with the cause.

**Test.** `TestAWholeNumberMayHaveAPointOrAnExponent`.

**Cost.** One look at the digits of each integer, on the slower of the two ways that JSON is read.
