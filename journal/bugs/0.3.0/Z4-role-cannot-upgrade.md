# Z4. The Ansible role could not install newer packages

- **Found by:** an outside test of upgrades.
- **How it showed:** "Breaks existing package 'meshgate-control'".
- **Cause:** it installed one file at a time, and the packages need each other at one version. From apt it asked only that they be present.
- **Fix:** one call of `apt-get` takes all files, and apt is asked for the latest.
- **Test:** the case Z4.
- **Cost:** none.
