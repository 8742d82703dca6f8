# A query or a scan waited 30 s for a box that had lost power

- **Found by** models testing queries and the record of clients' requests.
- **How it showed.** With one box of five dead, `tandem query` and the C++ client's `query` and `scan` waited for their whole patience, asked no other box, and failed.
- **Cause.** A slow query needs a long try, and only the try's timeout told a slow box from a dead one.
- **Fix.** `rest::Connection` pings its box over a second connection after each second of silence. It leaves if that gets no answer in 2 s while another box does answer. Every long request of the command and of the bridges has this, and so has `export`.
- **Not chosen.** Short tries would repeat a slow query for ever. So could a ping, if the query itself held up its gateway, and so the 2 s double with each box that one request leaves.
- **Cost.** A death costs such a request about 3 s. A box that stalls for longer than that loses the request to another.

**Test.** `Connection.LeavesABoxThatDiesAmidALongRequestButNotOneThatIsSlow`.
