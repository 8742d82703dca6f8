// Years of a cluster's life: it grows, is backed up and is upgraded, with a death in each step and no stop.
#include <csignal>
#include <future>

#include "base/version.hpp"
#include "support/repeated_input.hpp"
#include "upgrade/tills.hpp"

namespace tandem::support {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;
using namespace std::chrono_literals;

constexpr BoxId founders = 5;
constexpr BoxId boxes = 25;
constexpr std::uint32_t payers = 60;
constexpr std::size_t accounts = payers + Tills::count + 1;

bool rolls_to_a_new_protocol() {
    return !fs::equivalent(PREVIOUS_PROGRAM, tandem_program());
}

bank::Books checked_books(TestCluster& cluster) {
    std::optional<bank::Books> books;
    EXPECT_TRUE(eventually([&] { return (books = scan(cluster.client())).has_value(); }));
    bank::Books found = books.value_or(bank::Books{});
    EXPECT_EQ(found.accounts.size(), accounts);
    found.expect_balanced();
    return found;
}

void stop_and_check(TestCluster& cluster) {
    tell_all(cluster, payers, "stopper", "Stop", "{}");
    EXPECT_TRUE(eventually([&] { return checked_books(cluster).is_at_rest(); }));
}

class OldCluster {
public:
    OldCluster() {
        // So that a backup takes long enough for a box to die in it.
        const std::string memo(900'000, 'm');
        for (int part = 0; part < 12; ++part) cluster_.send("account/large", "Deposit", R"({"memo":")" + memo + "\"}");
        tell_all(cluster_, payers, "founder", "Deposit", R"({"amount":1000})");
        tell_all(cluster_, payers, "starter", "Pay", fmt::format(R"({{"accounts":{},"payments":1000000}})", payers));
        check("founded");
    }

    void grow() {
        for (BoxId box = founders; box < boxes; ++box) {
            const std::string address = fmt::format("b{}=127.0.0.1:{}", box, cluster_.port_for(box));
            ASSERT_THAT(old_tandem({"box", "add", address}), prints("Added"));
            cluster_.find_new_boxes();
            cluster_.start(box);
            if (box != boxes / 2) continue;
            ASSERT_TRUE(eventually([&] { return number("/shards/total") > 2 * founders; }));
            kill_and_return(cluster_.boxes_of(Tills::account(0)).front());
        }
        // Two for each box, less the last quarter of the growth, for which it need not split.
        const auto leads = [](const json::value& box) { return box.at("primaries") != 0; };
        EXPECT_TRUE(eventually(
            [&] {
                return number("/shards/total") >= 3 * boxes / 2 && number("/shards/splitting") == 0 &&
                       std::ranges::all_of(cluster_.status().at("boxes").as_array(), leads);
            },
            3 * patience))
            << cluster_.status();
        check("grown");
    }

    // Returns how many deposits each till had made before the backup, and after it.
    std::pair<Tills::Counts, Tills::Counts> back_up(const fs::path& folder) {
        const BoxId victim = cluster_.boxes_of("account/large").front();
        const Tills::Counts before = tills_.acknowledged();
        auto backup = std::async(std::launch::async, [&] { return old_tandem({"backup", "--to", folder}); });
        while (!fs::exists(folder / "packs") || fs::is_empty(folder / "packs")) {
            if (backup.wait_for(1ms) == std::future_status::ready) break;
        }
        kill_and_return(victim);
        EXPECT_THAT(backup.get(), prints("Backed up"));
        const Tills::Counts after = tills_.acknowledged();
        check("backed up");
        return {before, after};
    }

    void roll() {
        const std::uint64_t protocol = number("/protocol");
        ASSERT_EQ(protocol + (rolls_to_a_new_protocol() ? 1 : 0), newest_protocol) << "see docs/formats.md";
        for (BoxId box = 0; box < boxes; ++box) {
            stop(box);
            if (box == boxes / 2) kill_and_return(box + 1);
            start(box, tandem_program());
            if (box != boxes / 2) continue;
            split_to(number("/shards/total") + 5);
            check("half rolled");
        }

        const BoxId regretted = cluster_.boxes_of(Tills::account(0)).front();
        stop(regretted);
        start(regretted, PREVIOUS_PROGRAM);
        if (rolls_to_a_new_protocol()) {
            EXPECT_THAT(cluster_.tandem({"upgrade"}), fails_with("yet: " + cluster_.name(regretted)));
        }
        EXPECT_TRUE(eventually([&] { return cluster_.boxes_of(Tills::account(0)).front() == regretted; }));
        check("one box went back");
        stop(regretted);
        start(regretted, tandem_program());
        EXPECT_EQ(number("/protocol"), protocol);
    }

    void upgrade() {
        const BoxId victim = cluster_.box_named(cluster_.status().at("coordinator").as_string());
        auto upgrade = std::async(std::launch::async, [&] { return cluster_.tandem({"upgrade"}); });
        cluster_.kill_silently(victim);
        EXPECT_THAT(upgrade.get(), prints(fmt::format("protocol {}", newest_protocol)));
        if (rolls_to_a_new_protocol()) {
            Program old({PREVIOUS_PROGRAM, "host", "--config", cluster_.folder().config(cluster_.name(victim)),
                         "--data", cluster_.data(victim), "--allow-volatile-data"});
            const Outcome refused = old.finish();
            EXPECT_EQ(refused.status, 1);
            // It says so at once if its own disk has the upgrade, and otherwise in its log.
            EXPECT_THAT(refused.out + refused.err, testing::HasSubstr("No box can go back"));
        }
        start(victim, tandem_program());
        split_to(number("/shards/total") + 5);
        const json::value status = cluster_.status();
        for (const json::value& box : status.at("boxes").as_array()) {
            EXPECT_EQ(std::string_view(box.at("version").as_string()), program_version());
            EXPECT_EQ(box.at("protocol"), newest_protocol);
        }
        check("upgraded");
        stop_and_check(cluster_);
    }

private:
    std::uint64_t number(std::string_view pointer) {
        return cluster_.status().at_pointer(pointer).to_number<std::uint64_t>();
    }

    [[nodiscard]] Outcome old_tandem(std::vector<std::string> words) const {
        words.insert(words.begin(), PREVIOUS_PROGRAM);
        words.insert(words.end(), {"--cluster", cluster_.folder().cluster_file()});
        return Program(words).finish();
    }

    void split_to(std::uint64_t shards) {
        EXPECT_THAT(cluster_.tandem({"split", "--to", std::to_string(shards)}), prints("shards"));
    }

    void kill_and_return(BoxId box) {
        cluster_.kill_silently(box);
        EXPECT_TRUE(tills_.go_on());
        cluster_.start(box);
    }

    // In both of the ways that the manual gives.
    void stop(BoxId box) {
        if (box % 6 == 1) return void(cluster_.shut_down(box));
        ::kill(cluster_.pid(box), SIGINT);
        EXPECT_TRUE(eventually([&] { return !cluster_.is_running(box); }));
    }

    void start(BoxId box, const fs::path& program) {
        cluster_.use_program(program);
        cluster_.start(box);
        cluster_.wait_healthy();
        EXPECT_TRUE(tills_.go_on()) << "after the restart of " << cluster_.name(box);
    }

    void check(std::string_view step) {
        SCOPED_TRACE(step);
        cluster_.wait_healthy();
        EXPECT_TRUE(tills_.go_on());
        const bank::Books books = checked_books(cluster_);
        std::uint64_t transfers = 0;
        for (const auto& [name, account] : books.accounts) {
            for (const auto& [payer, received] : account.received) transfers += received;
        }
        EXPECT_GT(transfers, std::exchange(transfers_, transfers));
        EXPECT_EQ(cluster_.status().at("alerts"), json::array()) << "a copy has diverged, or is damaged";
        fmt::print("{}: {} boxes, {} shards, {} transfers; the longest wait so far is {} ms\n", step, cluster_.size(),
                   number("/shards/total"), transfers, tills_.longest_wait() / 1ms);
    }

    TestCluster cluster_{{.module = PREVIOUS_BANK,
                          .boxes = founders,
                          .shards = 2 * founders,
                          .more_boxes = boxes - founders,
                          .program = PREVIOUS_PROGRAM}};
    Tills tills_{cluster_.cluster_file()};
    std::uint64_t transfers_ = 0;
};

TEST(Lifetime, FiveBoxesGrowTo25AreBackedUpAndUpgradedAndTheBackupRunsOnThree) {
    const TempFolder backup;
    Tills::Counts before{};
    Tills::Counts after{};
    {
        OldCluster old;
        ASSERT_NO_FATAL_FAILURE(old.grow());
        std::tie(before, after) = old.back_up(backup.path());
        ASSERT_NO_FATAL_FAILURE(old.roll());
        old.upgrade();
    }

    TestCluster fresh({.module = OTHER_MODULE, .boxes = 3});
    ASSERT_THAT(fresh.tandem({"restore", "--from", backup.path()}), prints("nothing runs"));
    const bank::Books held = checked_books(fresh);
    EXPECT_FALSE(held.is_at_rest());
    ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
    for (std::size_t till = 0; till < Tills::count; ++till) {
        const auto saved = static_cast<std::uint64_t>(held.accounts.at(Tills::account(till)).deposited);
        EXPECT_GE(saved, before[till]);
        EXPECT_LE(saved, after[till] + 1);
        repeat_input(fresh.client(), Tills::deposit_number(till, saved));
        EXPECT_EQ(fresh.client().ask(Tills::deposit_number(till, saved + 1)).at_pointer("/reply/balance"), saved + 1);
    }
    const std::string payer = bank::account_name(0);
    EXPECT_TRUE(eventually([&] { return account_in(fresh.state(payer)).sent != held.accounts.at(payer).sent; }));
    stop_and_check(fresh);
}

}  // namespace
}  // namespace tandem::support
