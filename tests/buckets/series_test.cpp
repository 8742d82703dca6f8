// Series of cuts in a store that fails, and in which other commands are at work.
#include <gmock/gmock.h>

#include <map>

#include "memory_store.hpp"
#include "module/module_file.hpp"
#include "tools/cli/series/fetch.hpp"
#include "tools/cli/series/series_writer.hpp"

namespace tandem::cli {
namespace {

using namespace std::chrono_literals;
using enum BackupKind;
using testing::ElementsAre;
using testing::HasSubstr;

class SeriesOfCuts : public testing::Test {
protected:
    using State = std::vector<std::vector<std::string>>;  // The contents of each shard's items.

    SeriesOfCuts() {
        for (auto& shard : state) {
            for (int item = 0; item < 100; ++item) shard.push_back(noise(random() % 2000));
        }
    }

    std::string noise(std::size_t size) {
        std::string bytes(size, '\0');
        std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
        return bytes;
    }

    void change_a_little() {
        for (auto& shard : state) {
            const auto any = [&] { return shard.begin() + static_cast<std::ptrdiff_t>(random() % shard.size()); };
            shard.insert(any(), noise(random() % 2000));
            shard.erase(any());
            std::iter_swap(any(), any());
            std::string& item = *any();
            item.insert(item.size() / 2, noise(3));
        }
    }

    // Five seconds later. `offered` has it, whether or not this throws.
    AddedCut add(SeriesWriter& writer, std::uint64_t origin = 1) {
        offered[store.now += 5s] = state;
        const auto read_shard = [&](ShardId shard, const Cut::UseItem& use) {
            for (const std::string& item : state[shard]) use(wire::encode(item));
        };
        return writer.add({.origin = origin,
                           .taken = store.now - clock_error,
                           .by_machines = clock_error < 0s ? std::optional(store.now) : std::nullopt,
                           .modules = {module_hash("code")},
                           .ranges = std::vector<Range>(state.size()),
                           .read_shard = read_shard,
                           .read_module = [](const std::string& /*name*/) { return "code"; }});
    }

    std::optional<CutInSeries> find(WallTime at) { return find_cut(store, list_series(store), at); }

    // Empty if there is no such cut.
    State restored(WallTime at = WallTime::max()) {
        const std::optional<CutInSeries> found = find(at);
        if (!found) return {};
        const Cut cut = fetch_cut(store, *found);
        EXPECT_EQ(cut.read_module(cut.modules.at(0)), "code");
        State got(cut.ranges.size());
        for (ShardId shard = 0; shard < got.size(); ++shard)
            cut.read_shard(shard, [&](ByteView item) { got[shard].push_back(wire::Reader(item).get<std::string>()); });
        return got;
    }

    void prune_all_but_the_last_cut(std::chrono::seconds keep) { prune(store, store.now + keep, keep); }

    // Runs `deed` at the first step that begins so.
    void at_step(const std::string& start, const std::function<void()>& deed) {
        has_meddled = false;
        store.meddle = [this, start, deed](const std::string& step) {
            if (step.starts_with(start) && !has_meddled.exchange(true)) deed();
        };
    }

    std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    MemoryStore store;
    State state = State(3);
    std::map<WallTime, State> offered;
    Duration clock_error{};
    std::atomic<bool> has_meddled = false;
};

TEST_F(SeriesOfCuts, GivesBackEachCutThroughChangesAndSplits) {
    SeriesWriter writer(store, following, 400s);
    for (int cut = 0; cut < 100; ++cut) {
        if (cut % 30 == 29) state.push_back(state.front());
        change_a_little();
        add(writer);
    }
    EXPECT_EQ(list_series(store).size(), 2);
    for (const auto& [taken, then] : offered) ASSERT_TRUE(restored(taken + 4999ms) == then);
    EXPECT_TRUE(restored(offered.begin()->first) == offered.begin()->second);
    EXPECT_FALSE(find(offered.begin()->first - 1ms));
}

TEST_F(SeriesOfCuts, AddsLittleForAChangeInALargeStateAndNothingForOneThatRepeatsItself) {
    state[0][0] = noise(2 * pack_bytes + 2'000'000);
    for (std::string& item : state[1]) item += std::string(100'000, '\0');
    SeriesWriter writer(store, following);
    EXPECT_GT(add(writer).added_bytes, 2 * pack_bytes);
    EXPECT_LT(add(writer).added_bytes, 200);
    state[0][0].erase(0, 100).insert(pack_bytes, "new").append("newer");
    EXPECT_LT(add(writer).added_bytes, 10'000);
    EXPECT_TRUE(restored() == state);
}

// A request may take effect though it seems to fail. Later ones fail too if the command has died.
TEST_F(SeriesOfCuts, HasOnlyWholeCutsAndEveryConfirmedOneWhicheverRequestFails) {
    for (const bool dies : {false, true}) {
        std::atomic<int> steps = 1;
        for (int failing = 0; failing < steps; ++failing) {
            store.objects.clear();
            steps = 0;
            store.meddle = [&](const std::string& /*step*/) {
                if (const int step = steps++; dies ? step >= failing : step == failing)
                    throw std::runtime_error("lost");
            };
            std::optional<SeriesWriter> writer(std::in_place, store, following, 15s);
            WallTime confirmed;
            for (int cut = 0; cut < 6; ++cut) try {
                    change_a_little();
                    confirmed = add(*writer).taken;
                    prune(store, confirmed + 10s, 15s);
                } catch (const std::runtime_error& error) {
                    ASSERT_STREQ(error.what(), "lost");
                }
            writer.reset();
            store.meddle = [](const std::string& /*step*/) {};
            ASSERT_GE(find(WallTime::max()).value_or(CutInSeries{}).taken, confirmed);
            for (const Series& series : list_series(store)) {
                for (const WallTime taken : list_cuts(store, series)) ASSERT_TRUE(restored(taken) == offered.at(taken));
            }
            offered.clear();
        }
    }
}

TEST_F(SeriesOfCuts, ThatClaimsTerabytesIsRefusedBeforeItsCopiesArePlanned) {
    SeriesWriter writer(store, following);
    const AddedCut added = add(writer);
    const std::string key = added.series.cut_key(added.taken);
    StoredCut cut = wire::decode<StoredCut>(get_sealed(store, key).value()).value();
    cut.packs = 1'000'000;
    cut.shards[0] = {{{Piece::this_cut, 0, cut.packs * pack_bytes}}, cut.packs * pack_bytes};
    put_sealed(store, key, wire::encode(cut));
    EXPECT_THAT([&] { restored(); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr(key)));
}

TEST_F(SeriesOfCuts, IsRefusedIfAnObjectThatItNeedsIsMissingDamagedOrMisplaced) {
    state[0][0] = noise(2'000'000);
    SeriesWriter writer(store, following);
    for (int cut = 0; cut < 3; ++cut) {
        state[1].push_back(noise(10));
        add(writer);
    }
    const auto sound = store.objects;
    const auto is_refused = testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("missing or damaged"));
    std::string another;
    for (const auto& [key, object] : sound) {
        if (!key.starts_with("data/") || object.first.empty()) continue;
        std::string flipped = object.first;
        flipped[flipped.size() / 2] ^= 1;
        for (const std::string& bytes : {flipped, object.first.substr(0, flipped.size() / 2), another}) {
            store.objects[key].first = bytes;
            EXPECT_THAT([&] { restored(); }, is_refused) << key;
        }
        store.objects.erase(key);
        if (key != list_series(store).front().cut_key(store.now)) {
            EXPECT_THAT([&] { restored(); }, is_refused) << key;
        }
        store.objects[key] = object;
        another = object.first;
    }
    EXPECT_TRUE(restored() == state);
}

TEST_F(SeriesOfCuts, IsRefusedIfAStreamIsLongerThanItsPieces) {
    SeriesWriter writer(store, following);
    const WallTime taken = add(writer).taken;
    const std::string key = list_series(store).front().cut_key(taken);
    StoredCut cut = wire::decode<StoredCut>(get_sealed(store, key).value()).value();
    ++cut.shards.back().size;
    put_sealed(store, key, wire::encode(cut));
    EXPECT_THROW(restored(), std::runtime_error);
}

TEST_F(SeriesOfCuts, IsPrunedOnlyWhenNoTimeThatIsKeptNeedsIt) {
    {
        SeriesWriter nightly(store, single);
        add(nightly);
    }
    SeriesWriter writer(store, following, 20s);
    for (int cut = 0; cut < 40; ++cut) {
        change_a_little();
        add(writer);
        prune(store, store.now - 2s, 20s);
        ASSERT_TRUE(cut < 5 || restored(store.now - 22s) == offered.at(store.now - 25s));
        ASSERT_LE(store.list("data/", "").size(), 4);
    }
    EXPECT_TRUE(restored(offered.begin()->first) == offered.begin()->second);
}

TEST_F(SeriesOfCuts, IsNotPrunedWhileARestoreReadsIt) {
    SeriesWriter writer(store, following, 5s);
    const WallTime first = add(writer).taken;
    change_a_little();
    add(writer);
    at_step("get data/", [&] { prune_all_but_the_last_cut(5s); });
    EXPECT_TRUE(restored(first) == offered.at(first));
    EXPECT_TRUE(has_meddled);

    // This restore pins the series after the pruning has first looked for pins.
    const Series old = list_series(store).front();
    std::optional<Pin> pin;
    at_step("remove series/", [&] { pin.emplace(store, old, 1h); });
    prune_all_but_the_last_cut(5s);
    EXPECT_TRUE(pin && restored(first) == offered.at(first));

    store.now += 1h;  // As if that restore had died.
    add(writer);
    prune_all_but_the_last_cut(5s);
    EXPECT_EQ(store.list("data/", "").size(), 1);
    EXPECT_EQ(store.list("pins/", "").size(), 1);
}

TEST_F(SeriesOfCuts, LeavesNothingOfAFirstCutOrOfADeletionThatBrokeOff) {
    state[0][0] = noise(2'000'000);
    {
        SeriesWriter dying(store, single);
        store.meddle = [](const std::string& step) {
            if (step.starts_with("put") && step.find("/cut-") != std::string::npos) throw std::runtime_error("lost");
        };
        EXPECT_THROW(add(dying), std::runtime_error);
    }
    at_step("none", {});
    SeriesWriter writer(store, following, 5s);
    add(writer);
    EXPECT_EQ(store.list("data/", "").size(), 1);
    add(writer);
    at_step("remove data/", [] { throw std::runtime_error("lost"); });
    EXPECT_THROW(prune_all_but_the_last_cut(5s), std::runtime_error);
    prune_all_but_the_last_cut(5s);
    EXPECT_EQ(store.list("data/", "").size(), 1);
}

TEST_F(SeriesOfCuts, MayHaveASecondWriterButOnlyOfTheSameCluster) {
    SeriesWriter first(store, following, 24h);
    SeriesWriter second(store, following, 24h);
    for (SeriesWriter* writer : {&first, &second, &first, &second, &first}) {
        change_a_little();
        add(*writer);
        prune_all_but_the_last_cut(24h);
        EXPECT_TRUE(restored() == state);
    }
    SeriesWriter stranger(store, following);
    EXPECT_THROW(add(stranger, 2), AnotherClustersBackup);
    EXPECT_EQ(list_series(store).size(), 2);
}

TEST_F(SeriesOfCuts, ThatWasPrunedWhileItsWriterWasPausedTakesNoMoreCuts) {
    SeriesWriter paused(store, following, 24h);
    const auto pause = [&] {
        store.now += 10min;
        SeriesWriter other(store, following, 24h);
        add(other);
        prune_all_but_the_last_cut(24h);
    };
    const Series first = add(paused).series;
    pause();
    change_a_little();
    EXPECT_NE(add(paused).series.name(), first.name());
    EXPECT_TRUE(restored() == state);

    at_step("put data/", pause);
    EXPECT_THROW(add(paused), std::runtime_error);
    for (const Series& series : list_series(store)) {
        for (const WallTime taken : list_cuts(store, series)) EXPECT_TRUE(restored(taken) == offered.at(taken));
    }
}

TEST_F(SeriesOfCuts, ThatHasLostAnObjectIsReplacedWithinTenMinutes) {
    state[0][0] = noise(2'000'000);
    SeriesWriter writer(store, following);
    for (const char* kind : {"cut-", "pack-", "module-"}) {
        for (int cut = 0; cut < 70; ++cut) add(writer);  // More than one step reads back.
        const std::string folder = data_folder_of(list_series(store).back().name());
        store.remove(folder + store.list(folder, kind).at(0).name);
        store.now += 10min;
        EXPECT_THAT(add(writer).remarks, ElementsAre(HasSubstr(kind)));
        EXPECT_TRUE(restored() == state) << kind;
    }
}

TEST_F(SeriesOfCuts, ThatIsDamagedIsReplacedOnceItHasBeenReadBack) {
    state[0][0] = noise(2'000'000);
    SeriesWriter writer(store, following);
    for (const char* kind : {"cut-", "pack-", "module-"}) {
        for (const int cuts : {3, 60}) {
            for (int cut = 0; cut < cuts; ++cut) add(writer);
            const std::string folder = data_folder_of(list_series(store).back().name());
            store.objects.at(folder + store.list(folder, kind).at(0).name).first.back() ^= 1;
            for (int step = 0; step <= cuts / 30; ++step) add(writer);
            EXPECT_TRUE(restored() == state) << kind << cuts;
        }
    }
}

TEST_F(SeriesOfCuts, IsNotPrunedForTheSakeOfACutThatIsDamaged) {
    SeriesWriter writer(store, following, 5s);
    const WallTime first = add(writer).taken;
    const AddedCut second = add(writer);
    store.objects.at(second.series.cut_key(second.taken)).first.back() ^= 1;
    EXPECT_THROW(prune_all_but_the_last_cut(5s), std::runtime_error);
    EXPECT_TRUE(restored(first) == state);
}

TEST_F(SeriesOfCuts, IsReplacedIfSomethingOfItCannotBeReadButOutlastsAnOutage) {
    SeriesWriter writer(store, following);
    for (const char* request : {"get data/", "list data/", "get series/"}) {
        const Series before = add(writer).series;
        store.meddle = [](const std::string& /*step*/) { throw std::runtime_error("away"); };
        EXPECT_THROW(add(writer), std::runtime_error);
        store.meddle = [request, before](const std::string& step) {
            if (step.starts_with(request + before.name())) throw std::runtime_error("503");
        };
        store.now += 10min;
        Failures().note_from([&] { add(writer); });
        EXPECT_NE(add(writer).series.name(), before.name()) << request;
        at_step("none", {});
        EXPECT_TRUE(restored() == state);
    }
    const Series last = add(writer).series;
    store.meddle = [](const std::string& /*step*/) { throw std::runtime_error("away"); };
    EXPECT_THROW(add(writer), std::runtime_error);
    at_step("none", {});
    EXPECT_EQ(add(writer).series.name(), last.name());
}

TEST_F(SeriesOfCuts, AndEveryOtherObjectIsDeletedThoughOneNeverCanBe) {
    SeriesWriter writer(store, following, 5s);
    const AddedCut first = add(writer);
    const std::string stuck = first.series.cut_key(first.taken);
    store.meddle = [stuck](const std::string& step) {
        if (step == "remove " + stuck) throw std::runtime_error("locked");
    };
    for (int cut = 0; cut < 3; ++cut) {
        add(writer);
        EXPECT_THROW(prune_all_but_the_last_cut(5s), std::runtime_error);
        EXPECT_EQ(store.list("data/", "").size(), 2);
        EXPECT_EQ(store.list(data_folder_of(first.series.name()), "").size(), 1);
    }
}

TEST_F(SeriesOfCuts, IsPrunedByItsOwnKeepWhoeverPrunes) {
    std::optional<SeriesWriter> for_ever(std::in_place, store, following);
    const WallTime first = add(*for_ever).taken;
    for_ever.reset();
    std::optional<SeriesWriter> longer(std::in_place, store, following, 100s);
    SeriesWriter shorter(store, following, 10s);
    for (int cut = 0; cut < 40; ++cut) {
        change_a_little();
        add(*longer);
        add(shorter);
        prune(store, store.now, 10s);
        ASSERT_TRUE(cut < 11 || find(store.now - 100s).value().taken >= store.now - 105s) << cut;
        ASSERT_LE(list_series(store).size(), 7);
    }
    longer.reset();
    for (int cut = 0; cut < 25; ++cut) add(shorter);
    prune(store, store.now, 10s);
    EXPECT_EQ(find(store.now - 20s).value().taken, first);
}

TEST_F(SeriesOfCuts, IsRestoredAndKeptThoughItsEmptyObjectIsLost) {
    SeriesWriter writer(store, following, 5s);
    add(writer);
    change_a_little();
    const Series last = add(writer).series;
    store.remove(last.key());
    store.now += 10min;
    const Pin of_the_pruner(store, {}, 60s);
    prune(store, store.now, 5s);
    EXPECT_TRUE(restored() == state);
}

TEST_F(SeriesOfCuts, KeepsTheTimeOfACutThatIsStoredAfterALaterOne) {
    SeriesWriter prompt(store, following);
    SeriesWriter restarted(store, following);
    const WallTime latest = add(prompt).taken;
    const State then = state;
    for (SeriesWriter* late : {&restarted, &prompt}) {
        change_a_little();
        clock_error += 1min;
        const AddedCut added = add(*late);
        EXPECT_EQ(added.taken, store.now - clock_error);
        EXPECT_THAT(added.remarks, ElementsAre(HasSubstr("has a later cut")));
        EXPECT_TRUE(restored(added.taken) == state);
        EXPECT_EQ(find(WallTime::max()).value().taken, latest);
        EXPECT_TRUE(restored() == then);
    }
}

TEST_F(SeriesOfCuts, IsFoundByHowLongAgoItWasThoughTheClustersClockIsAhead) {
    SeriesWriter writer(store, following);
    clock_error = -1min;
    add(writer);
    const WallTime wanted = add(writer).taken;
    const WallTime then = store.now + 1s;
    add(writer);
    EXPECT_EQ(find(cluster_time_at(store, list_series(store), then)).value().taken, wanted);
}

TEST_F(SeriesOfCuts, OfASingleBackupReplacesOnlyThoseFromBeforeItsCut) {
    const auto back_up = [&] {
        SeriesWriter writer(store, single);
        return add(writer);
    };
    clock_error = -1h;  // As a time that 0.6.0 has raised.
    back_up();
    clock_error = {};
    const Pin of_a_restore(store, back_up().series, 1h);
    const EarlierBackups earlier(store);
    const WallTime newer = back_up().taken;
    clock_error = 7s;
    const WallTime own = back_up().taken;
    EXPECT_EQ(earlier.drop_for(own).size(), 1);
    EXPECT_EQ(list_series(store).size(), 3);
    EXPECT_EQ(find(WallTime::max()).value().taken, newer);
}

}  // namespace
}  // namespace tandem::cli
