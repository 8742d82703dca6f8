// One shard, stepped by hand, so that its processes change at known points of a query's walk.
#include <gmock/gmock.h>

#include "query/oracle.hpp"
#include "query/sql/planner.hpp"
#include "runtime/execute/execution.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/split/half.hpp"
#include "support/known_bug.hpp"

namespace tandem::oracle {
namespace {

using namespace std::chrono_literals;
using runtime::Cuts;
using testing::HasSubstr;

std::shared_ptr<const Module> estate_version(ModuleHash version) {
    if (version == ModuleHash{1}) return estate_module<estate::v1::Purse>();
    return version == ModuleHash{2} ? estate_module<estate::v2::Purse>() : estate_module<estate::v3::Purse>();
}

class InShard : public testing::Test {
protected:
    static constexpr const char* totals =
        "select mode, count(*), sum(watts), min(owner), max(_name), sum(place.zone) from site group by mode";

    void start(const ColdOptions& cold = {}) {
        workspace.emplace(
            NodeOptions{.shard_count = 1, .first_module = ModuleHash{1}, .modules = estate_version, .cold = cold});
        runtime::load_snapshot(shard.emplace(), {}, *workspace);
        log(event::UseProtocol{newest_protocol});
    }

    void log(const auto& event) {
        Buffer events;
        wire::put_frame<event::Any>(events, event);
        outputs_.clear();
        runtime::Turn turn{*shard, *workspace, leads ? &outputs_ : nullptr};
        runtime::execute(turn, {0, {shard->position.term, shard->position.index + 1}, {}, now, events.view()});
    }
    // The answer lasts until the next.
    answer::Any ask(const auto& request) {
        Buffer payload;
        wire::put_frame<request::Any>(payload, request);
        log(event::Request{{}, 1, payload.view()});
        answer::Any last;
        const auto on_answer = [&](const output::Answer& answer) {
            wire::for_each_frame<answer::Any>(answer.payload, [&](auto kind) { last = kind; });
        };
        wire::for_each_frame<output::Any>(outputs_.view(), wire::Overloaded{on_answer, [](const auto& /*other*/) {}});
        return last;
    }
    void send(const std::string& name, const auto& message) {
        ask(request::Input{name, producer_id("p"), ++seqs_[name], encode_message(message)});
    }
    void add_sites(int count) {
        for (int key = 0; key < count; ++key) send(fmt::format("site/{}", key), estate::Become{random_site(random)});
    }
    void let_all_rest() {
        for (int second = 0; second < 60; ++second) {
            now += 1s;
            log(event::Tick{});
            shard->residency.give_up_memory(workspace->records, now);
        }
    }
    void change_some(int among) {
        for (int change = 0; change < 200; ++change) {
            const std::string name = fmt::format("site/{}", random() % (among + 100));
            if (change % 10 == 0) ask(request::Kill{name, producer_id(std::to_string(random()))});
            if (change % 10 != 0) send(name, estate::Become{random_site(random)});
        }
    }

    CutId begin(std::string_view sql, ModuleHash version = ModuleHash{1}) {
        const CutId cut{answers_.size() + 1};
        const auto& answer = answers_[cut] =
            std::make_unique<query::Answer>(query::sql::plan_query(sql, estate_version(version)->schema(), version),
                                            std::make_shared<std::atomic<std::size_t>>());
        ask(request::OpenQuery{cut, wire::encode(answer->query().plan)});
        ask(request::AdvanceCut{cut, CutStep::take});
        ask(request::AdvanceCut{cut, CutStep::seal});
        return cut;
    }
    std::string finish(CutId cut) try {
        while (Cuts::has_query_work(*shard)) Cuts::work_on_queries(*shard);
        query::Answer& answer = *answers_.at(cut);
        for (std::optional<CutCursor> at = CutCursor{}; at;) {
            const answer::Any next = ask(request::ReadCut{cut, *at, 10'000});
            if (!std::holds_alternative<answer::CutPage>(next)) return "lost";
            answer.add(0, std::get<answer::CutPage>(next).bytes);
            at = std::get<answer::CutPage>(next).next;
        }
        ask(request::AdvanceCut{cut, CutStep::drop});
        answer.finish();
        Buffer lines;
        answer.write_lines(0, SIZE_MAX, true, lines);
        if (answer.waiting().count != 0)
            lines.append(fmt::format("{} wait at {}", answer.waiting().count, answer.waiting().at));
        return std::string(lines.view());
    } catch (const query::Failure& failure) {
        return fmt::format("{}: {}", failure.fault() == query::Fault::passing ? "later" : "refused", failure.what());
    }

    void expect_cut_to_outlast_changes(int sites) {
        const std::string expected = finish(begin(totals));
        const CutId first = begin(totals);
        Cuts::work_on_queries(*shard);
        EXPECT_TRUE(std::holds_alternative<answer::Unfinished>(ask(request::ReadCut{first})));
        change_some(sites);
        const CutId second = begin(totals);
        while (Cuts::has_query_work(*shard)) {
            Cuts::work_on_queries(*shard);
            change_some(sites);
        }
        EXPECT_EQ(finish(first), expected);
        EXPECT_THAT(finish(second), testing::AllOf(testing::Ne(expected), HasSubstr("eco")));
        EXPECT_EQ(*workspace->query_bytes, 0);
    }

    std::optional<runtime::Workspace> workspace;
    std::optional<runtime::ShardState> shard;
    WallTime now{500'000h};
    bool leads = true;
    Random random{1};

private:
    Buffer outputs_;
    std::map<std::string, std::uint64_t> seqs_;
    std::map<CutId, std::unique_ptr<query::Answer>> answers_;
};

TEST_F(InShard, AQueryShowsItsCutWhileProcessesChangeComeAndGo) {
    start();
    add_sites(10'000);
    expect_cut_to_outlast_changes(10'000);
}

TEST_F(InShard, ProcessesOnDiskGiveTheSameAnswerAndNoneIsWoken) {
    start({.memory_bytes = 1, .run_bytes = 4096});
    add_sites(2000);
    const std::string expected = finish(begin(totals));
    let_all_rest();
    const auto count_on_disk = [&] {
        std::size_t count = 0;
        for (std::size_t place = 0; place < shard->processes.size(); ++place)
            count += shard->processes.is_on_disk(place) ? 1 : 0;
        return count;
    };
    const std::size_t on_disk = count_on_disk();
    ASSERT_GT(on_disk, 1900);
    EXPECT_EQ(finish(begin(totals)), expected);
    EXPECT_EQ(finish(begin("select count(*) as n from site where _name like '%7'")), "{\"n\":200}\n");
    EXPECT_EQ(count_on_disk(), on_disk);
    expect_cut_to_outlast_changes(2000);
}

TEST_F(InShard, OneThatHasEndedIsNoRowInAnyForm) {
    start({.memory_bytes = 1, .run_bytes = 4096});
    add_sites(10);
    send("site/3", estate::Close{});
    for (int round = 0; round < 2; ++round, let_all_rest()) {
        EXPECT_EQ(finish(begin("select count(*) as n from site")), "{\"n\":9}\n");
        EXPECT_EQ(finish(begin("select count(watts) as n from site")), "{\"n\":9}\n");
    }
}

TEST_F(InShard, AParentThatSplitsKeepsItsWholePart) {
    start();
    add_sites(500);
    const std::string expected = finish(begin(totals));
    const CutId cut = begin(totals);
    log(event::SplitInPlace{1, 0, {{0, static_cast<Point>(Layout(1).range_of(0).to / 2)}}});
    ASSERT_LT(shard->processes.size(), 400);
    EXPECT_EQ(finish(cut), expected);
}

TEST_F(InShard, ABackupThatComesToLeadFinishesThePartButNotAnothersPages) {
    start();
    add_sites(1000);
    const std::string expected = finish(begin(totals));
    leads = false;
    const CutId cut = begin(totals);
    change_some(1000);
    leads = true;
    Cuts::work_on_queries(*shard);
    EXPECT_TRUE(std::holds_alternative<answer::NotFound>(ask(request::ReadCut{cut, {.unit = 1, .offset = 1}})));
    EXPECT_EQ(finish(cut), expected);
}

TEST_F(InShard, InputsThatWaitAtAParkedProcessAreCountedWhateverTheFilter) {
    start();
    add_sites(10);
    log(event::Divergence{"site/3", "it parks"});
    for (int input = 0; input < 2; ++input) send("site/3", estate::Become{});
    for (int round = 0; round < 2; ++round, let_all_rest())
        EXPECT_EQ(finish(begin("select count(*) as n from site where _name = 'site/4'")),
                  "{\"n\":1}\n2 wait at site/3");
    EXPECT_EQ(finish(begin("select count(*) as n from purse")), "{\"n\":0}\n");
}

TEST_F(InShard, SoAreMessagesFromOtherProcesses) {
    start();
    send("site/{a}1", estate::Become{});
    log(event::Divergence{"site/{a}1", "it parks"});
    EXPECT_EQ(finish(begin("select count(*) as n from site")), "{\"n\":1}\n");
    send("site/{a}2", estate::Notify{"site/{a}1"});
    for (int round = 0; round < 2; ++round, let_all_rest())
        EXPECT_EQ(finish(begin("select count(*) as n from site")), "{\"n\":2}\n1 wait at site/{a}1");
}

TEST_F(InShard, AnEarlierStateIsReadAsTheDeployWillConvertItOrElseAwaited) {
    start();
    for (std::uint32_t number = 0; number < 5; ++number) send(estate::purse_name(number), estate::Open{number, false});
    const char* const clasps =
        "select sum(clasps) as c, sum(books.coins) as b, max(leather) as l from purse where leather = 'pig'";
    EXPECT_THAT(finish(begin(clasps, ModuleHash{2})), HasSubstr("later: a deploy"));
    ask(request::Prepare{ModuleHash{2}, 1});
    const CutId before_switch = begin(clasps, ModuleHash{2});
    ask(request::Switch{ModuleHash{2}, 1});
    EXPECT_EQ(finish(before_switch), "{\"c\":15,\"b\":5000,\"l\":\"pig\"}\n");
    EXPECT_THAT(finish(begin("select count(*) from purse")), HasSubstr("later: a deploy"));

    const char* const hinges = "select sum(hinges) as h from purse";
    ask(request::Prepare{ModuleHash{3}, 2});
    EXPECT_THAT(finish(begin(hinges, ModuleHash{3})), HasSubstr("later: a deploy"));
    ask(request::Switch{ModuleHash{3}, 2});
    EXPECT_EQ(finish(begin(hinges, ModuleHash{3})), "{\"h\":30}\n");
}

TEST_F(InShard, APartThatOutgrowsItsLimitIsRefusedAndFreed) {
    start();
    for (int key = 0; key < 10; ++key)
        send(fmt::format("site/{}", key), estate::Become{{.owner = std::string(900'000, 'x')}});
    const CutId small = begin("select count(owner) as n from site");
    const CutId large = begin("select owner, owner, owner, owner, owner, owner, owner, owner from site");
    EXPECT_THAT(finish(large), HasSubstr("refused: the query's rows or groups take more than the 64 MiB"));
    EXPECT_EQ(finish(small), "{\"n\":10}\n");
    EXPECT_EQ(*workspace->query_bytes, 0);
}

TEST_F(InShard, SearchingLongTextsTakesManyPiecesAndOneRowCannotTakeLong) {
    start();
    constexpr int sites = 20;
    for (int key = 0; key < sites; ++key)
        send(fmt::format("site/{}", key), estate::Become{{.owner = std::string(500'000, '0')}});
    const CutId plain = begin("select count(*) as n from site where owner like '%fault%'");
    int pieces = 0;
    for (; Cuts::has_query_work(*shard); ++pieces) Cuts::work_on_queries(*shard);
    EXPECT_GE(pieces, sites);
    EXPECT_EQ(finish(plain), "{\"n\":0}\n");
    EXPECT_THAT(finish(begin(fmt::format("select 1 from site where owner like '%{}1%'", std::string(990, '0')))),
                HasSubstr("refused: like may compare 16 MiB"));
}

TEST_F(InShard, AbandonedQueriesLeaveRoomForScansAndEndWithTheirLease) {
    start();
    add_sites(10);
    for (std::size_t count = 0; count < query::limits::running_in_shard; ++count) begin(totals);
    EXPECT_TRUE(std::holds_alternative<answer::Full>(ask(request::OpenQuery{CutId{1000}, "x"})));
    EXPECT_TRUE(std::holds_alternative<answer::Done>(ask(request::OpenCut{CutId{1001}, {CutContents::Kind::states}})));
    now += query_lease + 1s;
    log(event::Tick{});
    EXPECT_FALSE(Cuts::has_query_work(*shard));
    EXPECT_THAT(finish(begin(totals)), HasSubstr("count"));
}

// Work that a query's walk does not do in pieces is done within an entry, while the whole shard waits.
class KnownBugReaders : public InShard {
protected:
    static constexpr const char* search = "select count(*) as n from site where owner like '%fault%'";

    // The search takes at least a piece for each.
    void add_long_texts(int sites) {
        for (int key = 0; key < sites; ++key)
            send(fmt::format("site/{}", key), estate::Become{{.owner = std::string(500'000, '0')}});
    }
    int count_pieces() {
        int pieces = 0;
        for (; Cuts::has_query_work(*shard); ++pieces) Cuts::work_on_queries(*shard);
        return pieces;
    }
    // As the node gives it to the gateway.
    std::string scan(const CutContents& contents) {
        const CutId cut{1000 + ++scans_};
        ask(request::OpenCut{cut, contents});
        ask(request::AdvanceCut{cut, CutStep::take});
        ask(request::AdvanceCut{cut, CutStep::seal});
        return std::string(std::get<answer::CutPage>(ask(request::ReadCut{cut, {}, 1'000'000})).bytes);
    }

private:
    std::uint64_t scans_ = 0;
};

TEST_F(KnownBugReaders, OneRowIsNotWorkedOutForAllQueriesAtOnce) {
    start();
    add_long_texts(4);
    for (int query = 0; query < 12; ++query) begin(search);
    KNOWN_BUG(EXPECT_GE(count_pieces(), 4 * 12));
}

TEST_F(KnownBugReaders, AnInputWorksOutNoRow) {
    start();
    add_long_texts(20);
    const CutId cut = begin(search);
    for (int key = 0; key < 20; ++key) send(fmt::format("site/{}", key), estate::Become{});
    KNOWN_BUG(EXPECT_GE(count_pieces(), 20));
    EXPECT_EQ(finish(cut), "{\"n\":0}\n");
}

// It may end the query instead, which the gateway then begins again.
TEST_F(KnownBugReaders, ASplitWorksOutNoRow) {
    start();
    add_long_texts(20);
    const CutId cut = begin(search);
    log(event::SplitInPlace{1, 0, {{0, static_cast<Point>(Layout(1).range_of(0).to / 2)}}});
    const int pieces = count_pieces();
    KNOWN_BUG(EXPECT_TRUE(pieces >= 20 || finish(cut) == "lost") << pieces);
}

TEST_F(KnownBugReaders, AnErasureSparesAQueryOfAnotherType) {
    start();
    add_sites(10);
    send("purse/1", estate::Open{.trades = false});
    const CutId cut = begin("select count(*) as n from site");
    ask(request::Erase{"purse/1", producer_id("once")});
    KNOWN_BUG(EXPECT_EQ(finish(cut), "{\"n\":10}\n"));
}

TEST_F(KnownBugReaders, ANodeMakesNoJsonForAScanOfFields) {
    start();
    send("site/1", estate::Become{{.history = std::vector<std::int16_t>(10'000, -12'345)}});
    const std::size_t whole = scan({CutContents::Kind::states}).size();
    KNOWN_BUG(EXPECT_LE(scan({CutContents::Kind::states, "", {"history"}}).size(), whole));
}

TEST_F(KnownBugReaders, AScanTellsOfMessagesThatWaitAtAParkedProcess) {
    start();
    send("site/{a}1", estate::Become{});
    log(event::Divergence{"site/{a}1", "it parks"});
    const std::string before = scan({CutContents::Kind::states, "site/{a}1"});
    send("site/{a}2", estate::Notify{"site/{a}1"});
    KNOWN_BUG(EXPECT_NE(scan({CutContents::Kind::states, "site/{a}1"}), before));
}

}  // namespace
}  // namespace tandem::oracle
