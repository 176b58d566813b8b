# A22. One project blocked a shared pool with a 64th of its addresses

- **Found by:** review.
- **How it showed:** A project took one /30 in each /24 of a shared pool. Another project's first /24 then got 409.
- **Cause:** A share was counted in addresses, wherever they lay.
- **Fix:** A range that is smaller than the pool's default is refused if it breaks into a whole block, and the project would then be in more blocks than its addresses need and than it leaves whole.
- **Test:** `a_project_cannot_block_a_pool_with_a_crumb_in_each_of_its_blocks`.
- **Cost:** Such a claim reads the pool's claims three times more.
