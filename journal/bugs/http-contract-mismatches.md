# One status and two schemas differed from the HTTP contract

**Found by** a model testing the connectors.

**How it showed.** A report's routes answered 422 for a program, instead of 409. `/openapi.json` required a body for an amendment, and allowed only a string as an exposure.

**Cause.** The refusal was a general `InvalidInput`, and the annotations were narrower than the handlers.

**Fix.** The error `NotReport` is a conflict, like its counterpart. The body is optional, and an exposure is a string or a number.

**Rejected.** Refusing what the document forbade would break documented requests.

**Tests.** `python/tests/test_http_contract.py`. **Cost.** None.
