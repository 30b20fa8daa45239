# U303. A login at a second port breaks the first tab's cancel

**Found by** a tester of clients and access, as a lead.

**How it shows.** With two nodes' pages on one host, as through `ssh -L`, the first says that a session may only look.

**The cause.** A cookie is shared by all ports of a host, and local storage is not. The first page's CSRF token suits only the cookie that the second login has replaced.

**The fix.** A CSRF token names the user's token and its own end, under a seal of its own, and so suits any session of that token. We did not give each port its own cookie, since logging out would then end only one of them.

**Test.** `test_a_login_at_another_port_leaves_the_first_tab_able_to_cancel`.

**Cost.** A page that stays open through the upgrade must log in again to cancel.
