"""Scans of a bank whose accounts pay each other."""
import tandem
from rig import ClusterTest, in_background

ACCOUNTS = [f"account/{number}" for number in range(60)]


class Scans(ClusterTest):
    def test_adds_up_while_money_moves_and_its_box_dies(self) -> None:
        self.client.send_many((name, "Deposit", {"amount": 1000}) for name in ACCOUNTS)
        self.client.send_many((name, "Pay", {"accounts": 60, "payments": 1_000_000}) for name in ACCOUNTS)
        whole = in_the_mail = 0
        killing = None
        for _ in range(100):
            try:
                items = list(self.client.scan("account/", ["balance"], mail=True))
            except tandem.TandemError as error:
                self.assertIn("broke off", str(error))
                continue
            balances = {item.process: item.state["balance"] for item in items if isinstance(item, tandem.State)}
            mail = [item.body["amount"] for item in items if isinstance(item, tandem.Mail)]
            self.assertCountEqual(balances, ACCOUNTS)
            self.assertEqual(sum(balances.values()) + sum(mail), 60_000)
            in_the_mail += len(mail)
            whole += 1
            if whole == 5:
                killing = in_background(lambda: self.cluster.kill(self.own_box()))
        assert killing
        killing.result()
        self.assertGreater(whole, 90)
        self.assertGreater(in_the_mail, 0)

    def test_raises_if_it_breaks_off(self) -> None:
        self.client.send_many((f"account/{number}", "Deposit", {"memo": "m" * 20_000}) for number in range(3000))
        self.assertEqual(sum(1 for _ in self.client.scan()), 3000)
        states = self.client.scan()
        next(states)
        self.cluster.kill(self.own_box())
        self.assert_fails("unavailable", "broke off", lambda: list(states))

        reader = self.connect(token=self.cluster.command("token", "create", "a").split()[0])
        states = reader.scan()
        self.cluster.command("token", "revoke", "a")
        self.assert_fails("unavailable", "revoked", lambda: list(states))

    def test_raises_after_the_last_state_while_an_acknowledged_input_waits(self) -> None:
        self.client.send("account/a", "Deposit", {"amount": 5})
        self.client.send("account/a", "Throw")
        states = self.client.scan(fields=["balance"])
        self.assertEqual(next(states), ("account/a", {"balance": 5}))
        self.assert_fails("unavailable", "such as account/a", lambda: next(states))
        self.assertEqual(len(list(self.client.scan(allow_waiting=True))), 1)

    def test_a_query_outlasts_its_box_and_says_what_it_lacks(self) -> None:
        self.client.send_many((name, "Deposit", {"amount": 2**62}) for name in ACCOUNTS)
        sql = "select sum(balance) as money, true as end, 'x' as error from account"
        expected = [{"money": 60 * 2**62, "end": True, "error": "x"}]
        self.assertEqual(self.client.query(sql), expected)
        self.assert_fails("refused", "balanse", lambda: self.client.query("select balanse from account"))
        self.cluster.kill(self.own_box())
        self.assertEqual(self.client.query(sql), expected)
        self.client.send("account/1", "Throw")
        self.assert_fails("unavailable", "such as account/1", lambda: self.client.query(sql))
        self.assertEqual(self.client.query(sql, allow_waiting=True), expected)

    def test_keeps_to_the_fields_and_the_tokens_prefix(self) -> None:
        self.client.send_many((f"account/{key}", "Deposit", {"amount": 5}) for key in ("a1", "b1"))
        reader = self.connect(token=self.cluster.token("a", "--prefix", "account/a"))
        self.assertEqual(list(reader.scan(fields=["balance"])), [("account/a1", {"balance": 5})])
        self.assert_fails("denied", "", lambda: reader.scan("account/b"))
        self.assert_fails("refused", "balanse", lambda: reader.scan(fields=["balanse"]))
        self.assert_fails("refused", "list", lambda: reader.scan(fields="balance"))
