# A8: passwords can be guessed at full speed, unlogged

**How it showed.** With `password =` and no `token_secret`, 3,000 to 6,000 made-up tokens a second found an operator's
password. At `/identity` none was logged.

**Cause.** The token's key followed from the password alone, and the identity paths checked tokens without logging.

**Fix.** A secret that is missing, under 16 bytes, or the guide's own example is weak. The operators' fixed tokens are
then mixed into the key of a user with a plain password, and without any the file is refused, with what to do. A hash
needs neither, because of its salt. Every path logs a wrong token. Wrong passwords have their own share of the log,
since a flood of other refusals used to hide them.

**Test.** `a_password_alone_does_not_make_a_token`, `a_plain_password_needs_a_secret`,
`a_flood_of_wrong_tokens_hides_no_wrong_password`.

**Cost.** Some users files are refused. With a weak secret, the upgrade and any change of an operator's token revoke the
tokens of users with plain passwords.

**Broken again.** Wrong passwords for made-up names used up that share, and so hid the guesses at a real one. Only real users' names count towards it now.
Test: `a_flood_of_made_up_names_hides_no_guess_at_a_real_one`.
