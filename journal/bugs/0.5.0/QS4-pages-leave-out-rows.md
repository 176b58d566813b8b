# Pages left out rows when their marker was deleted

- **Found by** an outside test of lists, in plain use.
- **Seen:** a script followed `next` links, and deleted each page as it went. It was shown 2 of a project's 8 ports. With one API server's clock 5 s fast, it missed 6.
- **Cause:** each page chose the default order anew: by age while the project had something in another's tenant, and by id otherwise. And a marker that was gone took its neighbour's age, which need not rise with the id.
- **Fix:** a link in the order of age has a `marker_time`, which keeps that order and says where the marker stood. A page without one begins anew if its marker is gone and its place is not known. The guess from a neighbour is deleted.
- **A wrong guess** was that one project's order of ids needs no mark in the link. A second outside test made a first port on a shared network between two pages, with one clock wrong, and missed 3 of 8 ports. Each link of such a list now says its order.
- **Tests:** `pages_keep_their_order_although_the_project_gets_its_first_port_on_a_shared_network`, `pages_leave_out_no_row_although_each_is_deleted_before_the_next`, `a_page_after_a_deleted_marker_repeats_no_row`, and the review's cases QS4a to QS4c.
- **Cost:** a client that builds its own markers sees rows again after a deleted one. Links get the parameter only on format 6, since an older server would take it for a filter.
- **Designs that lost, unbuilt:** always listing by age would make every large list of ports go through a column of the whole cloud. A second `marker` in the link would break clients that read only its first or its last value.
