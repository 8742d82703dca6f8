#include "control/history/historian.hpp"

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "base/os/file.hpp"
#include "control/history/history_file.hpp"
#include "control/history/incidents.hpp"
#include "control/history/symptoms.hpp"
#include "support/temp_folder.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// Three boxes, of which the first coordinates.
class HistorianTest : public testing::Test {
protected:
    struct Box {
        Historian historian;
        bool is_running = true;
        ClientWaits waits;
    };

    void run_for(Duration length) {
        for (const Instant end = now.steady + length; now.steady < end;) {
            now = {now.steady + 250ms, now.wall + 250ms};
            for (Box& box : boxes) {
                if (box.is_running) box.historian.on_waits(box.waits, now);
            }
            if (now.steady.time_since_epoch() % Historian::interval == 0s) exchange();
        }
    }

    void exchange() {
        if (!boxes[0].is_running) return;
        boxes[0].historian.chart_throughput(now);
        for (const BoxId id : {0, 1, 2}) {
            if (!boxes[id].is_running) continue;
            const errand::TellHistory told = boxes[id].historian.tell(100);
            if (id != 0 && boxes[id].waits.refusing_since) continue;
            wholes += told.is_whole ? 1 : 0;
            boxes[id].historian.on_answer(boxes[0].historian.answer(id, told, now.steady));
        }
    }

    [[nodiscard]] std::vector<Incident> incidents(BoxId box) const {
        return incidents_in(boxes[box].historian.history());
    }

    Moment now{Instant(1h), WallTime(1000h)};
    std::array<Box, 3> boxes;
    int wholes = 0;
};

TEST_F(HistorianTest, AnOutageCountsFromTheFirstWaitingRequestToTheLastAnswer) {
    run_for(10s);
    boxes[1].waits.oldest_request = now.steady;
    run_for(1s);
    for (Box& box : boxes) box.waits = {.refusing_since = now.steady};
    run_for(18s);
    for (Box& box : boxes) box.waits = {};
    boxes[2].waits.oldest_request = now.steady;
    run_for(2s);
    boxes[2].waits = {};
    run_for(10min);

    for (const BoxId box : {0, 1, 2}) {
        ASSERT_EQ(incidents(box).size(), 1);
        EXPECT_EQ(incidents(box)[0].longest_wait, 21s);
        EXPECT_EQ(incidents(box)[0].outage, 18'250ms);
    }
}

TEST_F(HistorianTest, ABoxThatIsCutOffOrFrozenMakesNoOutageAndCatchesUp) {
    run_for(5s);
    boxes[1].waits.refusing_since = boxes[2].waits.oldest_request = now.steady;
    boxes[2].is_running = false;
    boxes[0].historian.add({.actions = {{.at = now.wall, .token = "ann"}}});
    run_for(30s);
    boxes[1].waits = {};
    boxes[2].is_running = true;
    run_for(250ms);
    boxes[2].waits = {.longest_ended = {now.steady - 30s, now.steady}};
    run_for(5s);

    for (const BoxId box : {0, 1, 2}) {
        EXPECT_THAT(incidents(box), testing::IsEmpty());
        EXPECT_EQ(boxes[box].historian.history().actions.size(), 1);
    }
}

TEST_F(HistorianTest, AFailoverThatEveryBoxSeesIsOneIncidentWithItsShortWait) {
    run_for(5s);
    boxes[1].waits.longest_ended = {now.steady - 80ms, now.steady};
    run_for(1s);
    for (Box& box : boxes) {
        box.historian.on_milestones({{.at = now.wall, .kind = "failover", .box = "b9", .map_version = 7}}, now);
        run_for(250ms);
    }
    run_for(3s);

    EXPECT_EQ(boxes[2].historian.history().milestones.size(), 1);
    ASSERT_EQ(incidents(2).size(), 1);
    EXPECT_EQ(incidents(2)[0].longest_wait, 80ms);
    EXPECT_THAT(incidents(2)[0].boxes, testing::ElementsAre("b9"));
}

TEST_F(HistorianTest, AnOrdinaryWaitBeforeADeathDoesNotDateItsIncident) {
    for (const Duration caused_by_death : {80ms, 600ms}) {
        run_for(10s);
        boxes[1].waits.longest_ended = {now.steady - 3ms, now.steady};
        run_for(250ms);
        boxes[1].waits = {};
        run_for(1s);
        const Moment death = now;
        run_for(750ms);
        boxes[2].waits.longest_ended = {death.steady, death.steady + caused_by_death};
        run_for(250ms);
        boxes[2].waits = {};
        const Milestone failover{.at = now.wall, .kind = "failover", .box = "b9", .map_version = incidents(0).size()};
        for (Box& box : boxes) box.historian.on_milestones({failover}, now);
        run_for(3s);

        ASSERT_THAT(incidents(0), testing::Not(testing::IsEmpty()));
        EXPECT_GE(incidents(0).back().from, death.wall);
        EXPECT_EQ(incidents(0).back().longest_wait, caused_by_death);
    }
}

TEST_F(HistorianTest, AShortWaitSomeSecondsAfterAFailoverIsNoIncidentOfItsOwn) {
    run_for(5s);
    boxes[1].historian.on_milestones({{.at = now.wall, .kind = "failover", .box = "b9", .map_version = 7}}, now);
    run_for(2500ms);
    boxes[1].waits.longest_ended = {now.steady - 1ms, now.steady};
    run_for(3s);

    ASSERT_EQ(incidents(1).size(), 1);
    EXPECT_THAT(incidents(1)[0].boxes, testing::ElementsAre("b9"));
}

TEST_F(HistorianTest, ItKeepsADayOfChartsAndSendsOnlyNews) {
    ClusterHistory old;
    for (int count = 2000; count > 0; --count) {
        old.actions.push_back({.at = now.wall - count * 1s});
        old.coarse.push_back({.at = now.wall - count * 1min, .readings = 1, .rates = 7});
    }
    boxes[1].historian.add(old);
    run_for(10s);
    wholes = 0;
    run_for(2min);

    EXPECT_EQ(wholes, 0);
    const auto day = boost::json::parse(history_json(boxes[2].historian.history(), {}, now.wall));
    EXPECT_EQ(day.at("actions").as_array().size(), 1000);
    EXPECT_EQ(day.at("samples").as_array().size(), 24 * 60);
    EXPECT_EQ(day.at_pointer("/samples/0/events_per_second"), 7);
    EXPECT_EQ(day.at("samples").as_array().back().at("events_per_second"), 300);
}

TEST(Incidents, AGapBetweenTheNotesOfTwoBoxesIsNoOutage) {
    const auto with_gap = [](Duration gap) {
        return incidents_in({.served = {{WallTime(1s), WallTime(2s)}, {WallTime(2s + gap), WallTime(9s)}}});
    };
    EXPECT_THAT(with_gap(250ms), testing::IsEmpty());
    EXPECT_THAT(with_gap(500ms), testing::ElementsAre(testing::Field(&Incident::outage, 500ms)));
}

TEST_F(HistorianTest, AnOverloadIsToldWithItsLengthAndNotOnlyARequestsTimeLimit) {
    SymptomBook book;
    for (Duration into = 1s; into <= 65s; into += 250ms) book.on_turned_away(now.wall + into);
    EXPECT_EQ(book.all().turned_away.size(), 1);
    const ClusterHistory history{.waits = {{now.wall, now.wall + 65s, 10'200ms}}};
    const auto told = boost::json::parse(history_json(history, {}, now.wall, book.all()));
    EXPECT_EQ(told.at_pointer("/incidents/0/text"),
              "It lasted 65.0 s. Inputs were turned away, so a client that kept trying waited up to 65.0 s, and up to "
              "10.2 s for one answer.");
}

TEST_F(HistorianTest, AnOutageNamesTheBoxesThatTheSurvivorsMissed) {
    SymptomBook survivor;
    SymptomBook cut_off;
    SymptomBook coordinator;
    SymptomBook bystander;
    const auto misses = [&](SymptomBook& book, const std::vector<std::string>& names, Duration from, Duration to) {
        for (Duration at = from; at < to; at += 40ms) book.on_unheard(names, {now.steady + at, now.wall + at});
    };
    misses(survivor, {"b2", "b3", "b4"}, 1s, 12s);
    misses(cut_off, {"b0", "b1", "b3", "b4"}, 1s, 12s);
    misses(coordinator, {"b0"}, 11s, 11'200ms);  // It has just thawed.
    std::ignore = survivor.tell();               // That frame is lost.
    for (int round = 0; round < 2; ++round) {
        for (SymptomBook* const book : {&cut_off, &survivor, &bystander}) {
            if (const auto kept = coordinator.answer(book->tell())) book->on_answer(*kept);
        }
    }
    EXPECT_FALSE(coordinator.answer(bystander.tell()).has_value());

    const support::TempFolder folder;
    HistoryFile(folder.path()).save_symptoms(bystander.all());
    const ClusterHistory history{.served = {{now.wall - 1h, now.wall + 1s}, {now.wall + 12s, now.wall + 1h}}};
    EXPECT_THAT(history_json(history, {}, now.wall, HistoryFile(folder.path()).load_symptoms()),
                testing::HasSubstr("No box served for 11.0 s. b2, b3, b4 were not heard. Clients waited"));
}

TEST(HistoryMerge, LeavesOutTimesThatCannotBe) {
    const Period sound{WallTime(1s), WallTime(2s)};
    ClusterHistory history;
    history.merge({.actions = {{.at = WallTime::max()}},
                   .served = {{WallTime::min(), WallTime(0s)}, sound, {WallTime(4s), WallTime(3s)}}});
    EXPECT_EQ(history, ClusterHistory{.served = {sound}});
}

TEST(HistoryJson, IsValidThoughARequestWasNotUtf8) {
    const ClusterHistory history{.actions = {{.request = "POST /v1/resume?prefix=z\xE4hler"}}};
    EXPECT_EQ(boost::json::parse(history_json(history, {}, {})).at_pointer("/actions/0/request"),
              "POST /v1/resume?prefix=z%E4hler");
}

TEST(HistoryFile, KeepsTheLastSecondAndSurvivesDamage) {
    const support::TempFolder folder;
    HistoryFile file(folder.path());
    ClusterHistory history{.actions = {{.token = "ann"}}, .served = {{WallTime(1s), WallTime(2s)}}};
    file.save(history);
    history.served[0].to = WallTime(3s);
    file.save(history);
    EXPECT_EQ(file.load(), history);

    os::replace_file(folder / "history", "not a history");
    EXPECT_EQ(file.load(), ClusterHistory{.served = history.served});
}

TEST(HistoryFile, DoesNotWarnOfTheEmptyFileThatAPowerCutLeaves) {
    const support::TempFolder folder;
    HistoryFile file(folder.path());
    const ClusterHistory history{.served = {{WallTime(1s), WallTime(2s)}}};
    file.save(history);
    os::replace_file(folder / "history.last", "");
    testing::internal::CaptureStdout();
    EXPECT_EQ(file.load(), history);
    EXPECT_EQ(testing::internal::GetCapturedStdout(), "");
}

}  // namespace
}  // namespace tandem
