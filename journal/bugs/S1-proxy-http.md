# The proxy executed the body of an HTTP request

- **Found by** a tester (a model), with a `POST` whose body was a `SET`.
- **Cause:** only the server had the check for `POST` and `Host:`.
- **Fix:** both use `is_http_line`, and close the connection.
- **Test:** `body_of_an_http_request_is_not_executed`. **Cost:** none.
