#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "bench/results.hpp"
#include "bench/rough_machines.hpp"

namespace tandem::bench {
namespace {

using namespace std::chrono_literals;

TEST(Histogram, NeverUnderstatesAQuantile) {
    for (Duration value = 1ms; value < 100s; value += value / 7) {
        Histogram histogram;
        for (int count = 0; count < 99; ++count) histogram.add(value);
        histogram.add(1000s);
        EXPECT_GE(histogram.quantile(0.99), value);
        EXPECT_LE(histogram.quantile(0.99), value * 1.032);
        EXPECT_EQ(histogram.quantile(1), 1000s);
    }
}

TEST(Figures, ASlotKeepsItsSlowestReadingThroughMerges) {
    Slot all;
    for (const auto& [wait, point] : {std::pair{20ms, 1U}, {90ms, 2U}, {50ms, 3U}})
        all.merge({.slowest_record = {.wait = wait, .way = {point}}});
    EXPECT_EQ(all.slowest_record.wait, 90ms);
    EXPECT_EQ(all.slowest_record.way, Slowest::Way{2});
}

TEST(Figures, CountTheWorkOfABoxThatRestarted) {
    const auto work = [](int uptime_ms, int bytes) {
        boost::json::object told{{"uptime_ms", uptime_ms}, {"sent_bytes", bytes}, {"loads", {{"woken", bytes / 100}}}};
        for (const char* const name : {"inputs", "letters", "sent_packets"}) told[name] = 0;
        for (const char* const name : {"frame_bytes", "successions"}) told[name] = boost::json::object();
        return told;
    };
    WorkDone done;
    done.add(work(5000, 700), work(6000, 900));
    done.add(work(6000, 900), work(500, 100));
    EXPECT_EQ(done.total("sent_bytes"), 300);
    EXPECT_EQ(done.total("loads/"), 3);
    EXPECT_EQ(done.box_time, 1500ms);
}

TEST(Figures, OfARoughRunComeWithSoManyShortBoxesWhichChange) {
    const Options options{.boxes = 9, .short_boxes = 2, .seed = 5};
    std::set<BoxId> ever_short;
    for (std::uint64_t spell = 0; spell < 40; ++spell) {
        std::vector<double> shares;
        for (BoxId box = 0; box < options.boxes; ++box) {
            if (stolen_share(options, box, spell) == 0) continue;
            shares.push_back(stolen_share(options, box, spell));
            ever_short.insert(box);
        }
        ASSERT_EQ(shares.size(), 2);
        for (const double share : shares) EXPECT_TRUE(share >= 0.125 && share <= 0.5) << share;
    }
    EXPECT_EQ(ever_short.size(), options.boxes);
}

TEST(Histogram, MergesThoseOfShorterAndLongerWaits) {
    Histogram all;
    for (const Duration value : {50ms, 1ms, 3000ms, 20ms}) {
        Histogram one;
        one.add(value);
        all.merge(one);
        all.merge({});
    }
    EXPECT_NEAR(in_milliseconds(all.quantile(0.25)), 1, 0.04);
    EXPECT_NEAR(in_milliseconds(all.quantile(0.5)), 20, 0.7);
    EXPECT_NEAR(in_milliseconds(all.quantile(0.75)), 50, 1.6);
}

TEST(Popularity, SharesOfTheGeneratorsMakeUpZipfsLaw) {
    constexpr std::uint32_t meters = 282'000;
    constexpr int draws = 100'000;
    std::mt19937_64 random(1);
    double total = 0;
    double busiest = 0;
    for (std::uint32_t part = 0; part < 3; ++part) {
        const Range mine = share_of(meters, part, 3);
        const Popularity popularity(meters, mine, 0.99, 5);
        total += popularity.share();
        for (int draw = 0; draw < draws; ++draw) {
            if (mine.first + popularity.draw(random) == popularity.busiest()) busiest += popularity.share() / draws;
        }
    }
    EXPECT_NEAR(total, 1, 1e-9);
    EXPECT_NEAR(busiest, 0.0716, 0.002);
}

// Ten seconds of 1,000 messages a second. Box b1 dies at 5 s, and the records due just then wait 400 ms.
Results run_with_a_kill() {
    const Instant start(100s);
    Results results{.from = start, .to = start + 10s, .timeline = Timeline(start), .measured = {start + 10s}};
    for (Instant due = start; due < results.to; due += 100ms) {
        Slot& slot = results.timeline.at(due);
        slot.messages = 100;
        slot.waits.add(due == start + 5s ? 400ms : 10ms);
    }
    results.episodes = {{{"b1"}, "a box", start + 5s, start + 8s, start + 8s}};
    results.failovers = {{"b1", start + 5200ms, start + 6s}};
    results.usage = {{start}, {start + 10s, {.hosts = 20, .nodes = 10, .generator = 50}}};
    return results;
}

TEST(Figures, TellTheSteadyWaitFromTheFault) {
    const boost::json::object figures = figures_of({.fault = Fault::kill}, run_with_a_kill());
    EXPECT_EQ(figures.at("messages_per_second"), 1000);
    EXPECT_EQ(figures.at("p99_ms"), 10.0);
    EXPECT_EQ(figures.at("longest_wait_ms"), 400.0);
    EXPECT_EQ(figures.at("repair_ms"), 1000.0);
    EXPECT_EQ(figures.at("needless_failovers"), 0);
    EXPECT_EQ(figures.at("cores"), 3.0);
}

// It is offered 100 inputs a second and takes 50, through 10 s of warm-up and 10 s that are measured.
TEST(Figures, OfAnOverloadedClusterGiveTheRateThatItCarried) {
    const Instant start(100s);
    Results results{.from = start + 10s, .to = start + 20s, .timeline = Timeline(start), .measured = {start + 40s}};
    for (Instant due = start; due < results.to; due += 10ms) {
        Slot& slot = results.timeline.at(due);
        ++slot.inputs;
        slot.messages += 4;
        results.timeline.note_acknowledgement(due, due + (due - start));
    }
    results.usage = {{start}, {results.to}};
    EXPECT_NEAR(figures_of({}, results).at("messages_per_second").to_number<double>(), 200, 1);
}

TEST(Figures, CountAnAcknowledgementAsAWaitAndFailPastFiveSeconds) {
    Results results = run_with_a_kill();
    Duration& acknowledgement = results.timeline.at(results.from + 5s).longest_acknowledgement;
    acknowledgement = 5s;
    const boost::json::object figures = figures_of({.fault = Fault::kill}, results);
    EXPECT_EQ(figures.at("ok"), true);
    EXPECT_EQ(figures.at("longest_wait_ms"), 5000.0);
    EXPECT_EQ(figures.at("faults").at(0).at("longest_wait_ms"), 5000.0);
    EXPECT_EQ(figures.at("longest_record_ms"), 400.0);
    acknowledgement += 1ms;
    EXPECT_EQ(figures_of({.fault = Fault::kill}, results).at("ok"), false);
}

TEST(Figures, TakeTheSteadyStateFromBetweenTheFaultsToo) {
    Results results = run_with_a_kill();
    const Instant start = results.from;
    results.timeline.at(start + 9s).waits.add(30ms);
    results.usage = {
        {start}, {start + 4s, {.hosts = 8}}, {start + 8s, {.hosts = 28}}, {start + 10s, {.hosts = 28, .nodes = 10}}};
    const boost::json::object figures = figures_of({.fault = Fault::kill}, results);
    EXPECT_EQ(figures.at("steady_seconds"), 6.5);
    EXPECT_EQ(figures.at("steady_longest_wait_ms"), 30.0);
    EXPECT_EQ(figures.at("steady_cores"), 3.0);
    EXPECT_EQ(figures.at("cores"), 3.8);
}

TEST(Figures, BreakUpThePauseAndKeepTheRejoinApart) {
    Results results = run_with_a_kill();
    const Instant start = results.from;
    results.episodes[0].promoted = start + 5300ms;
    results.episodes[0].rejoin_began = start + 7s;
    results.timeline.at(start + 5300ms).waits.add(25ms);
    results.timeline.at(start + 6500ms).waits.add(25ms);
    results.timeline.at(start + 7500ms).waits.add(700ms);
    const boost::json::value fault = figures_of({.fault = Fault::kill}, results).at("faults").at(0);
    EXPECT_EQ(fault.at("longest_wait_ms"), 400.0);
    EXPECT_EQ(fault.at("failover_ms"), 200.0);
    EXPECT_EQ(fault.at("promoted_ms"), 300.0);
    EXPECT_EQ(fault.at("caught_up_ms"), 400.0);
    EXPECT_EQ(fault.at("rejoin_longest_wait_ms"), 700.0);
    EXPECT_TRUE(fault.at("clients_moved_ms").is_null());
}

TEST(Figures, CountEveryOtherFailoverAsNeedless) {
    Results results = run_with_a_kill();
    results.failovers.push_back({"b2", results.from + 5500ms});
    results.failovers.push_back({"b1", results.from + 9s});
    EXPECT_EQ(figures_of({.fault = Fault::kill}, results).at("needless_failovers"), 2);
}

TEST(Figures, CountEachBoxOnceInABlackoutFromOutside) {
    Results results = run_with_a_kill();
    results.failovers.push_back({"b2", results.from + 5500ms});
    results.failovers.push_back({"b1", results.from + 9s});
    const boost::json::object figures = figures_of({.cluster = "cluster.json", .fault = Fault::blackout}, results);
    EXPECT_EQ(figures.at("faults").at(0).at("boxes"), boost::json::array({"b1", "b2"}));
    EXPECT_EQ(figures.at("needless_failovers"), 1);
}

TEST(Figures, DoNotTakeAFailoverInTheFillForTheFaultFromOutside) {
    Results results = run_with_a_kill();
    results.failovers.insert(results.failovers.begin(), {"b2", results.from - 10s});
    const boost::json::object figures = figures_of({.cluster = "cluster.json", .fault = Fault::kill}, results);
    EXPECT_EQ(figures.at("faults").at(0).at("boxes").at(0), "b1");
    EXPECT_EQ(figures.at("p99_ms"), 10.0);
    EXPECT_EQ(figures.at("needless_failovers"), 1);
}

TEST(Figures, GiveNoCreditForABacklog) {
    Results results = run_with_a_kill();
    results.measured.drained = results.to + 10250ms;
    EXPECT_EQ(figures_of({}, results).at("messages_per_second"), 500);
}

}  // namespace
}  // namespace tandem::bench
