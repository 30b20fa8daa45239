# U303. A login at a second port breaks the first tab's cancel

**Open. Found by** a tester of clients and access, as a lead.

**How it shows.** With two nodes' pages on one host, as through `ssh -L`, the first says that a session may only look.

**The cause.** A cookie is shared by all ports of a host, and local storage is not. The first page's CSRF token suits only the cookie that the second login has replaced.

**No fix has been tried.** The likeliest is a CSRF token that names the user's token and its own end, and so suits any session of that token. With a cookie for each port, logging out would end only one of them.

**Test.** `test_a_login_at_another_port_leaves_the_first_tab_able_to_cancel` is expected to fail.
