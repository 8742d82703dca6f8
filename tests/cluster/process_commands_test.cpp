#include "support/outcomes.hpp"
#include "support/settled.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

namespace json = boost::json;
using testing::HasSubstr;
using testing::Not;

class Commands : public testing::Test {
protected:
    Outcome add(const std::string& process, int amount, std::vector<std::string> flags = {}) {
        flags.insert(flags.begin(), {"send", process, "Add", fmt::format(R"({{"amount":{}}})", amount)});
        return cluster.tandem(flags);
    }

    TestCluster cluster{{.module = TALLY_MODULE}};
};

TEST_F(Commands, SendAppliesEachInputOnce) {
    wait_settled(cluster);
    EXPECT_THAT(add("tally/a", 1), prints("saved, reply: {total: 1}"));
    EXPECT_THAT(add("tally/a", 10, {"--key", "k"}), prints("saved"));
    EXPECT_THAT(add("tally/a", 10, {"--key", "k"}), prints("duplicate"));
    EXPECT_EQ(add("tally/a", 100, {"--producer", "p", "--seq", "1", "--json"}).json().at("reply").at("total"), 111);
    EXPECT_THAT(add("tally/a", 100, {"--producer", "p", "--seq", "3"}), fails_with("2"));
    EXPECT_THAT(cluster.tandem({"send", "tally/a", "Add", "-"}, "\xEF\xBB\xBF{\"amount\":1000}\r\n"), prints("saved"));
    EXPECT_EQ(cluster.tandem({"inspect", "tally/a", "--json"}).json().at("state").at("total"), 1111);
}

TEST_F(Commands, MistakesAreNamedAndChangeNothing) {
    EXPECT_THAT(cluster.tandem({"send", "tally/a", "Add", R"({"amuont":1})"}), fails_with("amuont"));
    EXPECT_THAT(cluster.tandem({"send", "tally/a", "Subtract"}), fails_with("Subtract"));
    EXPECT_THAT(add("tolly/a", 1), fails_with("tolly"));
    EXPECT_THAT(add("tally", 1), fails_with("TYPE/KEY"));
    EXPECT_THAT(add("tally/a", 1, {"--token", "wrong"}), fails_with("token"));
    EXPECT_THAT(cluster.tandem({"tail", "tally/a", "--token", "wrong"}), fails_with("token"));
    EXPECT_THAT(cluster.tandem({"inspect", "tally/a"}), fails_with("not running"));
    EXPECT_THAT(cluster.tandem({"kill", "tally/a"}), fails_with("not running"));
}

TEST_F(Commands, TheyPassOverASilentBoxAndADeadOne) {
    ASSERT_THAT(add("tally/a", 1), prints());
    Program tail({tandem_program(), "tail", "tally/a", "--count", "3", "--cluster", cluster.folder().cluster_file()});
    ASSERT_TRUE(eventually([&] { return !tail.out().empty(); }));
    cluster.freeze(0);
    cluster.kill(1);

    EXPECT_THAT(add("tally/a", 2), prints("{total: 3}"));
    EXPECT_THAT(add("tally/a", 3), prints("{total: 6}"));
    EXPECT_EQ(tail.finish().out, "1  Total {total: 1}\n2  Total {total: 3}\n3  Total {total: 6}\n");
    EXPECT_THAT(cluster.tandem({"status", "--wait"}), prints("Losing another box may stop"));
}

TEST_F(Commands, TailStartsWhereItIsTold) {
    cluster.send("tally/a", "Add", R"({"amount":4000000000000000001})");
    cluster.send("tally/a", "Add", R"({"amount":1})");
    EXPECT_EQ(cluster.tandem({"tail", "tally/a", "--last", "1", "--no-follow"}).out,
              "2  Total {total: 4000000000000000002}\n");
    EXPECT_EQ(cluster.tandem({"tail", "tally/a", "--after", "0", "--count", "1", "--json"}).json(),
              json::parse(R"({"id":1,"type":"Total","body":{"total":4000000000000000001}})"));
    const Outcome nothing = cluster.tandem({"tail", "tally/unborn", "--no-follow"});
    EXPECT_THAT(nothing, prints());
    EXPECT_EQ(nothing.out, "");
}

TEST_F(Commands, NamesAndPayloadsCannotControlTheTerminal) {
    const std::string name = "tally/a/é ?#%\x1b[2J";
    ASSERT_THAT(cluster.tandem({"send", name, "Note", R"({"text":"\u001b]0;x\u0007\u009b\n"})"}), prints("saved"));
    for (const std::vector<std::string>& command : {std::vector<std::string>{"inspect", name},
                                                    {"inspect", name, "--json"},
                                                    {"tail", name, "--no-follow"},
                                                    {"ps"},
                                                    {"top", "--interval", "0.1"},
                                                    {"kill", name}}) {
        const Outcome outcome = cluster.tandem(command);
        EXPECT_THAT(outcome, prints("\\u001b"));
        EXPECT_THAT(outcome.out, AllOf(Not(HasSubstr("\x1b")), Not(HasSubstr("\x07")), Not(HasSubstr("\xC2\x9B"))));
    }
}

TEST_F(Commands, PsFiltersAndPages) {
    for (const char* key : {"a1", "a2", "a3", "b1"})
        cluster.send(std::string("tally/") + key, "Add", R"({"amount":1})");
    const Outcome first = cluster.tandem({"ps", "tally/a", "--limit", "2"});
    EXPECT_THAT(first, prints("2 of 3. For more, add --after tally/a2"));
    const json::value rest = cluster.tandem({"ps", "tally/a", "--after", "tally/a2", "--json"}).json().at("processes");
    ASSERT_EQ(rest.as_array().size(), 1);
    EXPECT_EQ(rest.at(0).at("name"), "tally/a3");

    const json::value picture = cluster.tandem({"top", "--json", "--limit", "3", "--interval", "0.1"}).json();
    EXPECT_EQ(picture.at("boxes").as_array().size(), 3);
    EXPECT_EQ(picture.at("processes").as_array().size(), 3);
}

TEST_F(Commands, KillFreesTheStateAndTheOutputCarriesOn) {
    ASSERT_THAT(add("tally/a", 5), prints());
    EXPECT_THAT(cluster.tandem({"kill", "tally/a"}), prints("Killed"));
    EXPECT_THAT(cluster.tandem({"inspect", "tally/a"}), fails_with("not running"));
    ASSERT_THAT(add("tally/a", 1), prints());
    EXPECT_THAT(cluster.tandem({"tail", "tally/a", "--no-follow"}), prints("2  Total {total: 1}"));
}

TEST_F(Commands, AParkedProcessIsShownThenSkipped) {
    for (const int amount : {1, -1, 10}) ASSERT_THAT(add("tally/a", amount), prints("saved"));
    EXPECT_THAT(cluster.tandem({"inspect", "tally/a"}),
                AllOf(prints("PARKED on Add {amount: -1}"), prints("a negative amount")));
    EXPECT_THAT(cluster.tandem({"ps", "--parked"}), prints("a negative amount"));
    EXPECT_TRUE(eventually([&] { return prints("tally/a").Matches(cluster.tandem({"status"})); }));

    EXPECT_THAT(cluster.tandem({"resume", "tally/a", "--skip"}), prints("Resumed"));
    EXPECT_EQ(cluster.state("tally/a").at("total"), 11);
    EXPECT_THAT(cluster.tandem({"resume", "tally/a"}), fails_with("not parked"));
}

TEST_F(Commands, DeployKeepsStateMendsAParkedProcessAndRollsBack) {
    for (const int amount : {10, -1}) ASSERT_THAT(add("tally/a", amount), prints("saved"));
    ASSERT_THAT(cluster.tandem({"deploy", DOUBLING_MODULE}), prints("All 40 shards have switched"));
    EXPECT_THAT(cluster.tandem({"resume", "tally/a"}), prints());
    EXPECT_EQ(cluster.state("tally/a"), json::parse(R"({"total":8,"note":"","doubled":1})"));

    EXPECT_THAT(cluster.tandem({"deploy", cluster.log(0)}), fails_with(""));
    EXPECT_THAT(cluster.tandem({"deploy", "missing.so"}), fails_with("missing.so"));
    EXPECT_THAT(add("tally/a", 1), prints("{total: 10}"));
    EXPECT_THAT(cluster.tandem({"deploy", TALLY_MODULE}), fails_with("Tally.doubled"));
    ASSERT_THAT(cluster.tandem({"deploy", TALLY_MODULE, "--drop", "Tally.doubled"}), prints());
    EXPECT_THAT(add("tally/a", 1), prints("{total: 11}"));
}

TEST_F(Commands, ReplayTellsEachEventEvenWithTheClusterStopped) {
    for (const int amount : {40, 2}) ASSERT_THAT(add("tally/a", amount), prints("saved"));
    const std::string data = cluster.data(cluster.boxes_of("tally/a").back());
    EXPECT_THAT(cluster.tandem({"replay", "tally/a"}), AllOf(prints(R"({"amount":40})"), prints("total: 40 -> 42")));
    cluster.stop_all();
    EXPECT_THAT(run_tandem({"replay", "tally/a", "--data", data, "--json"}), prints(R"({"total":42})"));
}

TEST_F(Commands, ATokenAllowsWhatItWasMadeForUntilRevoked) {
    const Outcome made = cluster.tandem({"token", "create", "field", "--role", "send", "--prefix", "tally/a"});
    ASSERT_THAT(made, prints());
    const std::string secret = made.out.substr(0, made.out.find('\n'));
    EXPECT_THAT(cluster.tandem({"token", "list"}), AllOf(prints("field  send  tally/a*"), Not(prints(secret))));
    EXPECT_THAT(add("tally/a1", 1, {"--token", secret}), prints("saved"));
    EXPECT_THAT(add("tally/b", 1, {"--token", secret}), fails_with("token"));
    EXPECT_THAT(cluster.tandem({"kill", "tally/a1", "--token", secret}), fails_with("admin"));

    EXPECT_THAT(cluster.tandem({"token", "revoke", "field"}), prints("Revoked"));
    EXPECT_THAT(add("tally/a1", 1, {"--token", secret}), fails_with("token"));
}

TEST_F(Commands, AProducerPassesOnlyToTokensThatAreMadeToStandForItsOwner) {
    wait_settled(cluster);
    const auto make_token = [&](const std::string& name, std::vector<std::string> words = {}) {
        words.insert(words.begin(), {"token", "create", name, "--role", "send"});
        const Outcome made = cluster.tandem(words);
        return made.out.substr(0, made.out.find('\n'));
    };
    const auto send = [&](const std::string& token, const char* seq) {
        return add("tally/a", 1, {"--token", token, "--producer", "head-end", "--seq", seq});
    };
    const std::string first = make_token("first");
    EXPECT_THAT(send(first, "1"), prints("saved"));
    EXPECT_THAT(add("tally/a", 10, {"--token", first, "--key", "k"}), prints("saved"));
    for (const std::string& other : {make_token("other"), cluster.cluster_file().token})
        EXPECT_THAT(send(other, "2"), fails_with("--as"));

    const std::string second = make_token("second", {"--as", "first"});
    ASSERT_THAT(cluster.tandem({"token", "revoke", "first"}), prints());
    EXPECT_THAT(send(second, "2"), prints("saved"));
    const std::string third = make_token("third", {"--as", "second"});
    EXPECT_THAT(send(third, "2"), prints("duplicate, reply: {total: 12}"));
    EXPECT_THAT(add("tally/a", 10, {"--token", third, "--key", "k"}), prints("duplicate, reply: {total: 11}"));
    EXPECT_THAT(send(make_token("fourth", {"--as", "first"}), "3"), prints("total: 13"));
    EXPECT_THAT(cluster.tandem({"token", "list"}), AllOf(prints("as first"), Not(prints("as second"))));
    EXPECT_THAT(cluster.tandem({"token", "create", "fifth", "--as", "frist"}).err,
                HasSubstr("no token is named frist"));
}

TEST_F(Commands, TakeAStarForAllNamesThatStartSo) {
    for (const char* name : {"tally/a", R"(tally/\*)"}) ASSERT_THAT(add(name, 1), prints("saved"));
    for (const char* command : {"ps", "export"}) {
        EXPECT_THAT(cluster.tandem({command, "tally/*"}), AllOf(prints("tally/a"), prints("tally/*")));
        EXPECT_THAT(cluster.tandem({command, R"(tally/\**)"}), AllOf(Not(prints("tally/a")), prints("tally/*")));
    }
    const Outcome made = cluster.tandem({"token", "create", "all", "--role", "send", "--prefix", "tally/*"});
    EXPECT_THAT(add("tally/a", 1, {"--token", made.out.substr(0, made.out.find('\n'))}), prints("saved"));
    EXPECT_THAT(cluster.tandem({"resume", "tally/*"}), fails_with("takes one process"));
    EXPECT_THAT(cluster.tandem({"kill", R"(tally/\*)"}), prints("Killed tally/*"));
}

}  // namespace
}  // namespace tandem::support
