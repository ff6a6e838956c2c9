# S3: scan cursors revealed the keys of other users

**Found by** a tester (a model), who recovered 191 of 200 names. **Cause:** a cursor was the slot and the unkeyed hash of the next stored key.

**Fix.** For a user with key prefixes, the server permutes the 32 hash bits with a Feistel network, in both directions. Its key is the salt of the user's password hash, which all servers
share and no user sees. Ending pages only after a visible key was the alternative, but one call could then scan a whole slot of foreign keys.

The slot stays visible, because the proxy routes by it, and so does the number of pages. A user who can write could still place own keys in a slot and count the pages between them, to
narrow down a foreign hash; that needs many writes per bit.

**Tests:** `users_get_only_their_role_and_their_keys`, `encrypted_position_keeps_only_its_slot`. **Cost:** 32 SHA-256 blocks per page for such users.

**The salt was the wrong key.** An application that moved to a new user during a scan decrypted its cursor to another position, and skipped keys of that slot. The key now derives from
`peer.secret`. `users_get_only_their_role_and_their_keys` compares the cursors of two users.

Random tokens have since replaced the encryption: see `bug-N3-t-tools-2-cursor-spans-the-upgrade.md`.
