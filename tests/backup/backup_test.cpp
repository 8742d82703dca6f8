// Backing up, restoring and releasing, as an operator does them at the command line.
#include <future>

#include "backup/fixture.hpp"
#include "base/os/file.hpp"
#include "support/repeated_input.hpp"

namespace tandem::support {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

rest::Request deposit(std::string_view account, std::map<std::string, std::string> identity) {
    return {"POST", rest::process_path(account) + "/inputs/Deposit", R"({"amount":5})", std::move(identity)};
}

rest::Request numbered_deposit(std::uint64_t seq) {
    return deposit("account/numbered", {{"Tandem-Producer", "till"}, {"Tandem-Seq", std::to_string(seq)}});
}

std::vector<fs::path> files_in(const fs::path& folder) {
    return {fs::directory_iterator(folder), fs::directory_iterator()};
}

TEST(Backup, OfFiveBusyBoxesThroughAKillRunsOnOnThreeWithEveryMessageCountedOnce) {
    constexpr std::uint32_t accounts = 60;
    const std::string large_memo(900'000, 'm');
    const rest::Request keyed = deposit("account/{group}keyed", {{"Idempotency-Key", "once"}});
    const TempFolder folder;
    boost::json::value module;
    {
        TestCluster old({.module = OTHER_MODULE, .boxes = 5});
        ASSERT_THAT(old.tandem({"deploy", BANK}), prints("have switched"));
        module = old.status().at("module");
        for (std::uint64_t seq = 1; seq <= 3; ++seq) old.client().ask(numbered_deposit(seq));
        old.client().ask(keyed);
        for (int part = 0; part < 12; ++part) old.send("account/large", "Deposit", R"({"memo":")" + large_memo + "\"}");
        old.send("account/watched", "Deposit", "{}");
        old.send("account/watcher", "Mind", R"({"account":"account/watched"})");
        old.send("account/parked", "Throw", "{}");
        old.send("account/parked", "Deposit", R"({"amount":7})");
        tell_all(old, accounts, "founder", "Deposit", R"({"amount":1000})");
        tell_all(old, accounts, "starter", "Pay", fmt::format(R"({{"accounts":{},"payments":1000000}})", accounts));

        // Its shards' backups take over after the cut has been opened or taken, and before all of it has been read.
        const BoxId victim = old.boxes_of("account/large").front();
        auto backup = std::async(std::launch::async, [&] { return old.tandem({"backup", "--to", folder.path()}); });
        while (!fs::exists(folder / "packs") || fs::is_empty(folder / "packs")) {
            if (backup.wait_for(std::chrono::milliseconds(1)) == std::future_status::ready) break;
        }
        old.kill_silently(victim);
        ASSERT_THAT(backup.get(), prints("Backed up"));
        old.client().ask(numbered_deposit(4));
        EXPECT_THAT(old.tandem({"restore", "--from", folder.path()}), fails_with("has been used"));
        old.client().ask(numbered_deposit(5));
    }

    TestCluster fresh({.module = OTHER_MODULE, .boxes = 3, .shards = 7});
    ASSERT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
    EXPECT_EQ(fresh.status().at("module"), module);
    const bank::Books held = scan(fresh.client()).value_or(bank::Books{});
    EXPECT_EQ(held.accounts.size(), accounts + 6);
    held.expect_balanced();
    EXPECT_EQ(fresh.state("account/large").at("memo").as_string().size(), 12 * large_memo.size());
    EXPECT_EQ(fresh.records("account/numbered", 3).at(2).at_pointer("/body/balance"), 15);
    rest::Request of_a_sender = numbered_deposit(4);
    of_a_sender.headers["Authorization"] =
        "Bearer " + lines_of(fresh.tandem({"token", "create", "field", "--role", "send", "--as", "admin"}).out).at(0);
    const rest::Response refused = fresh.call(0, of_a_sender);
    EXPECT_EQ(refused.status, 503);
    EXPECT_THAT(refused.problem(), HasSubstr("tandem release"));
    const rest::Event reset = fresh.output("account/numbered", 5).next(patience).value_or(rest::Event{});
    EXPECT_EQ(reset.name, "reset");
    EXPECT_EQ(reset.id, 3);

    EXPECT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
    fresh.stop_all();
    fresh.start_all();
    fresh.wait_healthy();
    for (const auto& [name, account] : scan(fresh.client()).value_or(bank::Books{}).accounts) {
        EXPECT_EQ(encode_message(account), encode_message(held.accounts.at(name))) << name << " has run while held";
    }

    EXPECT_TRUE(eventually([&] { return fresh.status().at("restore") == "held"; }));
    EXPECT_THAT(fresh.tandem({"status"}), AllOf(prints("a restore holds it"), prints("until `tandem release`")));

    ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
    EXPECT_THAT(fresh.tandem({"release"}), prints("already running"));
    EXPECT_TRUE(eventually([&] { return fresh.status().at("restore").is_null(); }));
    EXPECT_EQ(fresh.client().call(numbered_deposit(6)).json().at("expected"), 4);
    repeat_input(fresh.client(), numbered_deposit(3));
    EXPECT_EQ(fresh.client().ask(numbered_deposit(4)).at_pointer("/reply/balance"), 20);
    EXPECT_EQ(repeat_input(fresh.client(), keyed).at_pointer("/reply/balance"), 5);
    fresh.send("account/watched", "Close", "{}");
    EXPECT_TRUE(eventually([&] { return fresh.state("account/watcher").at("closed_neighbour") == "account/watched"; }));
    EXPECT_THAT(fresh.tandem({"resume", "account/parked", "--skip"}), prints());
    EXPECT_TRUE(eventually([&] { return fresh.state("account/parked").at("balance") == 7; }));
    EXPECT_TRUE(
        eventually([&] { return account_in(fresh.state("account/0")).sent != held.accounts.at("account/0").sent; }));

    tell_all(fresh, accounts, "stopper", "Stop", "{}");
    std::optional<bank::Books> books;
    ASSERT_TRUE(eventually([&] { return (books = scan(fresh.client())) && books->is_at_rest(); }));
    books.value_or(bank::Books{}).expect_balanced();
    EXPECT_THAT(fresh.tandem({"restore", "--from", folder.path()}), fails_with("has been used"));
}

TEST(Backup, ALaterOneAddsWhatChangedAndNoneThatIsDamagedOrUnfinishedIsRestored) {
    constexpr std::uint32_t accounts = 2000;
    const TempFolder scratch;
    const fs::path folder = scratch / "backup";
    TestCluster old({.module = BANK, .boxes = 3});
    TestCluster fresh({.module = BANK, .boxes = 3, .shards = 20});
    const auto back_up = [&] { return old.tandem({"--json", "backup", "--to", folder}).json(); };
    const auto restore = [&] { return fresh.tandem({"restore", "--from", folder}); };
    tell_all(old, accounts, "founder", "Deposit", fmt::format(R"({{"amount":1,"memo":"{}"}})", std::string(500, 'm')));

    EXPECT_THAT(restore(), fails_with("holds no backup"));
    const boost::json::value first = back_up();
    const std::int64_t whole = first.at("bytes").as_int64();
    EXPECT_EQ(first.at("added_bytes"), whole);
    EXPECT_THAT(old.tandem({"backup", "--to", scratch.path()}), fails_with("neither empty nor a backup"));
    EXPECT_THAT(fresh.tandem({"backup", "--to", folder}), fails_with("another cluster"));
    tell_all(old, accounts / 100, "second", "Deposit", R"({"amount":1})");
    EXPECT_LT(back_up().at("added_bytes").as_int64(), whole / 50);

    for (const fs::path& file :
         {files_in(folder / "modules").front(), folder / "manifest", files_in(folder / "packs").front()}) {
        const std::string sound = os::read_file(file);
        std::string damaged = sound;
        for (std::size_t at = 0; at < damaged.size(); at += 100) damaged[at] ^= 1;
        for (const std::string& content : {damaged, sound.substr(0, sound.size() / 2)}) {
            os::replace_file(file, content);
            EXPECT_THAT(restore(), fails_with("missing or damaged")) << file;
        }
        os::replace_file(file, sound);
    }
    fs::rename(folder / "manifest", scratch / "manifest");
    EXPECT_THAT(restore(), fails_with("an unfinished backup"));
    fs::rename(scratch / "manifest", folder / "manifest");

    // A backup mends what it cannot use again. Those that fail at their last step harm nothing, and do not pile up.
    fs::remove(files_in(folder / "packs").front());
    back_up();
    tell_all(old, accounts, "third", "Deposit", R"({"amount":100})");
    fs::create_directories(folder / "manifest.new" / "in the way");
    EXPECT_THAT(old.tandem({"backup", "--to", folder}), fails_with("manifest"));
    const std::size_t packs = files_in(folder / "packs").size();
    EXPECT_THAT(old.tandem({"backup", "--to", folder}), fails_with("manifest"));
    EXPECT_EQ(files_in(folder / "packs").size(), packs);

    ASSERT_THAT(restore(), prints("Restored"));
    const bank::Books books = scan(fresh.client()).value_or(bank::Books{});
    ASSERT_EQ(books.accounts.size(), accounts);
    for (std::uint32_t number = 0; number < accounts; ++number) {
        ASSERT_EQ(books.accounts.at(bank::account_name(number)).balance, number < accounts / 100 ? 2 : 1) << number;
    }
    EXPECT_TRUE(eventually([&] { return fresh.status().at("processes") == accounts; })) << fresh.status();
}

TEST(Restore, GivesPlainIdsAboveThoseOfAnEarlierOneWhoseClockWasAhead) {
    const TempFolder folder;
    ASSERT_THAT(TestCluster({.module = BANK, .boxes = 3}).tandem({"backup", "--to", folder.path()}),
                prints("Backed up"));
    const auto first_id_after_restore = [&] {
        TestCluster fresh({.module = BANK, .boxes = 3});
        EXPECT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
        EXPECT_THAT(fresh.tandem({"release"}), prints("Released"));
        fresh.send("account/1", "Deposit", R"({"amount":5})");
        rest::OutputReader reader(fresh.cluster_file(), {"/v1/processes/account/1/output?", "0"});
        return std::stoull(reader.next(patience).value().whole_id);
    };
    constexpr std::uint64_t in_2096 = 4'000'000'000'000'000;
    os::create_folder(folder / "restored");
    os::replace_file(folder / "restored" / std::to_string(in_2096), "");
    const std::uint64_t second = first_id_after_restore();
    EXPECT_GT(second, in_2096);
    EXPECT_GT(first_id_after_restore(), second + 1'000'000'000);
}

TEST(Restore, ThatCannotLeaveItsNoteSaysSoAndLeavesItWhenRunAgain) {
    const TempFolder folder;
    ASSERT_THAT(TestCluster({.module = BANK, .boxes = 3}).tandem({"backup", "--to", folder.path()}),
                prints("Backed up"));
    TestCluster fresh({.module = BANK, .boxes = 3});
    std::filesystem::create_symlink(folder / "nowhere", folder / "restored");
    EXPECT_THAT(fresh.tandem({"restore", "--from", folder.path()}), fails_with("run this command again"));
    std::filesystem::remove(folder / "restored");
    EXPECT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
    EXPECT_FALSE(std::filesystem::is_empty(folder / "restored"));
}

TEST(Restore, ThatBrokeOffOrIsMalformedCannotBeReleased) {
    TestCluster fresh({.module = BANK, .boxes = 3});
    EXPECT_THAT(fresh.call(0, {"POST", "/v1/restores/1"}).problem(), HasSubstr("this command is too old"));
    fresh.client().ask({"POST", "/v1/restores/1", "", {{"Tandem-Obeys-Ledger", "true"}}});
    EXPECT_THAT(fresh.tandem({"release"}), fails_with("not finished"));
    EXPECT_EQ(fresh.call(0, {"PUT", "/v1/restores/1/0?offset=9", "\3abc"}).status, 409);
    EXPECT_THAT(fresh.call(0, {"PUT", "/v1/restores/1/0", "\3xyz"}).problem(), HasSubstr("cannot read"));
    EXPECT_THAT(fresh.call(0, {"POST", "/v1/restores/2", "", {{"Tandem-Obeys-Ledger", "true"}}}).problem(),
                HasSubstr("another backup"));
    EXPECT_EQ(fresh.call(0, {"POST", "/v1/restores/1/end"}).status, 409);
    EXPECT_THAT(fresh.tandem({"release"}), fails_with("not finished"));
    EXPECT_EQ(fresh.call(0, numbered_deposit(1)).status, 503);
    EXPECT_TRUE(fresh.is_healthy());
    EXPECT_TRUE(eventually([&] { return fresh.status().at("restore") == "unfinished"; }));
}

}  // namespace
}  // namespace tandem::support
