# QS6. One cut link kept the site dark

- **Found by** an outside test of the store and of power cuts.
- **Seen:** after a power cut two members could not reach each other, and each waited for the other.
- **Cause:** a member took reports only directly.
- **Fix:** it also asks by way of the others. They fetch a new report for each question, so a member that has announced its start still sees any other that has.
- **Test:** the case QS6.
