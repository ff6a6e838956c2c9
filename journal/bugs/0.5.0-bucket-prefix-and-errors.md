# A bucket's prefix was percent-encoded, and its errors had no cause

- **Found by** model testers. `prod~eu` was stored as `prod%7Eeu`, outside the bucket's policy. An untrusted certificate gave only "error sending request".
- **Causes:** `Path::from` of `object_store` encodes such characters. Its errors print only the outermost error of the HTTP client.
- **Fix:** a process uses the prefix as it is written, unless only the encoded one has progress objects. A refused listing of one form counts as empty. The transport's error has all its sources.
- **Tests:** `prefix_is_stored_as_written_unless_only_its_encoded_form_has_an_archive`, `error_names_an_untrusted_certificate_of_the_bucket`.
- **Cost:** up to two listings per process, only for such a prefix. Servers of 0.4.0 do not see an archive that 0.5.0 has started under one. If that happens in the middle of an upgrade,
  `admin status` reports that the servers do not share their store, until they are upgraded.
