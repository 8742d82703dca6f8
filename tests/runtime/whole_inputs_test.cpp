// An input or a table's value reaches a handler as it was sent, or is refused.
#include <bitset>

#include "runtime/versions.hpp"

namespace tandem::rig::whole {

// Like many a library's type, it reads only as far as it understands.
template <bool Normalizes>
struct Lax {
    double value = 0;
};

// Keeps the two highest, in order.
struct Peaks {
    std::vector<int> values;
};

// Kept in Kelvin, and saved in Celsius.
struct Temperatures {
    using ByRoom = std::map<std::string, std::variant<bool, double>>;
    static ByRoom shifted(ByRoom rooms, double by) {
        for (auto& [room, degrees] : rooms) degrees = std::max(std::get<double>(degrees) + by, -273.15);
        return rooms;
    }
    ByRoom kelvin;
};

struct Narrow {
    float value = 0;
};

// Keeps no zeros.
struct Sparse {
    std::map<int, int> counts;
};

}  // namespace tandem::rig::whole

template <bool Normalizes>
struct tandem::SavedAs<tandem::rig::whole::Lax<Normalizes>> {
    static constexpr bool normalizes = Normalizes;
    static std::string save(const rig::whole::Lax<Normalizes>& lax) { return std::to_string(lax.value); }
    static rig::whole::Lax<Normalizes> load(const std::string& text) { return {std::stod(text)}; }
};

template <>
struct tandem::SavedAs<tandem::rig::whole::Peaks> {
    static std::vector<int> save(const rig::whole::Peaks& peaks) { return peaks.values; }
    static rig::whole::Peaks load(std::vector<int> values) {
        std::ranges::sort(values, std::greater());
        values.resize(std::min<std::size_t>(values.size(), 2));
        return {values};
    }
};

template <>
struct tandem::SavedAs<tandem::rig::whole::Temperatures> {
    using Value = rig::whole::Temperatures;
    static Value::ByRoom save(const Value& value) { return Value::shifted(value.kelvin, -273.15); }
    static Value load(const Value::ByRoom& celsius) { return {Value::shifted(celsius, 273.15)}; }
};

template <>
struct tandem::SavedAs<tandem::rig::whole::Narrow> {
    static double save(const rig::whole::Narrow& narrow) { return narrow.value; }
    static rig::whole::Narrow load(double value) { return {static_cast<float>(value)}; }
};

template <>
struct tandem::SavedAs<tandem::rig::whole::Sparse> {
    static constexpr bool normalizes = true;
    static std::map<int, int> save(const rig::whole::Sparse& sparse) { return sparse.counts; }
    static rig::whole::Sparse load(std::map<int, int> counts) {
        std::erase_if(counts, [](const auto& entry) { return entry.second == 0; });
        return {counts};
    }
};

template <>
struct tandem::SavedAs<std::bitset<3>> {
    static std::string save(const std::bitset<3>& bits) { return bits.to_string(); }
    static std::bitset<3> load(const std::string& text) { return std::bitset<3>(text); }
};

namespace tandem::rig::whole {

template <class Value>
struct Give {
    Value value{};
};
template <class Value>
constexpr auto tandem_fields(detail::Tag<Give<Value>> /*type*/) {
    return detail::list_fields("Give", detail::Field{"value", &Give<Value>::value});
}

struct Taker {
    template <class Value>
    void on(Context& /*context*/, const Give<Value>& /*given*/) {}
};
TANDEM_FIELDS(Taker)

template <class Value>
void takes(Types& types) {
    types.process<Taker, Give<Value>>("p");
    types.table<Give<Value>>("t");
}

class WholeInput : public Versions {
protected:
    // The refusal, which must be the same for a table. The client's type has the same bytes as the module's.
    template <class Sent>
    std::string give(const Sent& value) {
        const Give<Sent> message{value};
        const answer::Any input = rig.input(p, message);
        const answer::Any table = rig.ask(0, request::SetTable{"t", tables_ + 1, encode_message(message)});
        rig.pass(1s);
        tables_ += is<answer::Done>(table) ? 1 : 0;
        EXPECT_EQ(is<answer::Refused>(table), is<answer::Refused>(input));
        return is<answer::Saved>(input) ? "" : refusal(input);
    }

private:
    std::uint64_t tables_ = 0;
};

struct ByMagnitude {
    bool operator()(int one, int other) const { return one * one < other * other; }
};

TEST_F(WholeInput, AMapLosesNoEntryToItsOrder) {
    deploy(version<takes<std::map<int, int, ByMagnitude>>>());
    EXPECT_THAT(give(std::map<int, int>{{-1, 5}, {1, 7}}), HasSubstr("value would lose 1 of its 2 entries"));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{p})));
    EXPECT_EQ(give(std::map<int, int>{{-2, 5}, {1, 7}}), "");
    EXPECT_THAT(give(std::map<int, int>{{-1, 5}, {1, 7}}), HasSubstr("would lose"));
}

TEST_F(WholeInput, ASetLosesNoItemToTheLoadingOfItsKeys) {
    struct ByValue {
        bool operator()(const Lax<false>& one, const Lax<false>& other) const { return one.value < other.value; }
    };
    deploy(version<takes<std::set<Lax<false>, ByValue>>>());
    EXPECT_EQ(give(std::set<std::string>{"10", "9"}), "");
    EXPECT_THAT(give(std::set<std::string>{"1.5", "1.50"}), HasSubstr("would lose"));
}

TEST_F(WholeInput, TextMayBeSpeltOtherwiseButNotMisread) {
    deploy(version<takes<Lax<false>>>());
    for (const std::string text : {"1250.40", " 0.31\r", "+1E3", "-0", ".5"}) EXPECT_EQ(give(text), "") << text;
    for (const std::string text : {"1,250.40", "1 250", "31.45p", "0.07-", "0.0000001", "1e"})
        EXPECT_THAT(give(text), HasSubstr("value: the module refuses this value: its SavedAs::load would change"))
            << text;
    EXPECT_THAT(give(std::string("free")), HasSubstr("its SavedAs::load threw"));
}

TEST_F(WholeInput, ALoadThatIsMeantToNormalizeMay) {
    deploy(version<takes<Lax<true>>>());
    EXPECT_EQ(give(std::string("31.45p")), "");
}

TEST_F(WholeInput, ALoadThatIsMeantToNormalizeMayDropEntries) {
    deploy(version<takes<Sparse>>());
    EXPECT_EQ(give(std::map<int, int>{{1, 0}, {2, 7}}), "");
}

TEST_F(WholeInput, AChangeOfUnitsMayRoundInAnyContainer) {
    deploy(version<takes<Temperatures>>());
    for (const double celsius : {0.1, 21.3, -0.7, 1500.9})
        EXPECT_EQ(give(Temperatures::ByRoom{{"hall", celsius}}), "") << celsius;
    EXPECT_THAT(give(Temperatures::ByRoom{{"hall", -300.0}}), HasSubstr("would change"));
}

TEST_F(WholeInput, AFloatThatIsSavedAsADoubleMayRound) {
    deploy(version<takes<Narrow>>());
    EXPECT_EQ(give(0.1), "");
    for (const double beyond : {1e40, -1e40}) EXPECT_THAT(give(beyond), HasSubstr("would change"));
}

TEST_F(WholeInput, ABoundedContainerDropsNothing) {
    deploy(version<takes<std::pair<Peaks, std::bitset<3>>>>());
    using Sent = std::pair<std::vector<int>, std::string>;
    EXPECT_EQ(give(Sent{{1, 2}, "11"}), "");
    EXPECT_THAT(give(Sent{{1, 2, 3}, "101"}), HasSubstr("lose a part"));
    EXPECT_THAT(give(Sent{{1, 2}, "1010"}), HasSubstr("lose a part"));
}

template <class Value>
struct Keeper {
    Value value{};
    void on(Context& /*context*/, const Give<Value>& given) { value = given.value; }
};
template <class Value>
constexpr auto tandem_fields(detail::Tag<Keeper<Value>> /*type*/) {
    return detail::list_fields("Keeper", detail::Field{"value", &Keeper<Value>::value});
}

TEST_F(WholeInput, ADeployMisreadsNoState) {
    deploy(version<plain<Keeper<std::string>, Give<std::string>>>());
    const ModuleHash next = version<plain<Keeper<Lax<false>>, Give<Lax<false>>>>();
    rig.input(p, Give<std::string>{"1,250.40"});
    EXPECT_THAT(check(next), HasSubstr("would change"));
    EXPECT_EQ(check(version<plain<Keeper<Lax<true>>, Give<Lax<true>>>>()), "");
    rig.input(p, Give<std::string>{"1250.40"});
    EXPECT_EQ(check(next), "");
    EXPECT_TRUE(is<answer::Busy>(rig.input(p, Give<std::string>{"1,250.40"})));
}

TEST_F(WholeInput, ADeployMisreadsNoTable) {
    deploy(version<takes<std::string>>());
    give(std::string("1,250.40"));
    EXPECT_THAT(check(version<takes<Lax<false>>>()), HasSubstr("would change"));
    give(std::string("1250.40"));
    EXPECT_EQ(check(version<takes<Lax<false>>>()), "");
}

struct Failer {
    static void on(Context& /*context*/, const Give<std::string>& /*given*/) { throw std::runtime_error("a bug"); }
};
TANDEM_FIELDS(Failer)

TEST_F(WholeInput, ADeployMisreadsNoMail) {
    deploy(version<plain<Failer, Give<std::string>>>());
    rig.input(p, Give<std::string>{"1,250.40"});
    ASSERT_TRUE(rig.summary(p).parked);
    EXPECT_THAT(check(version<plain<Taker, Give<Lax<false>>>>()), HasSubstr("would change"));
}

enum class Way : std::uint8_t { send, timer, purpose };

// Makes its receiver hand the value on, as a Give.
template <class Value>
struct Pass {
    Way way = Way::send;
    Value value{};
};
template <class Value>
constexpr auto tandem_fields(detail::Tag<Pass<Value>> /*type*/) {
    return detail::list_fields("Pass", detail::Field{"way", &Pass<Value>::way},
                               detail::Field{"value", &Pass<Value>::value});
}

struct Query {};
TANDEM_FIELDS(Query)

template <class Value>
struct Passer {
    std::int64_t given = 0;
    static void on(Context& context, const Pass<Value>& pass) {
        const std::string other = name_on(1, 0, "p");
        if (pass.way == Way::send) context.send(other, Give<Value>{pass.value});
        if (pass.way == Way::timer) context.after(1s, Give<Value>{pass.value});
        if (pass.way == Way::purpose) context.ask(other, Query{}, 1h, Give<Value>{pass.value});
    }
    static void on(Context& context, const Query& /*query*/) { context.reply(Report{}); }
    void on(Context& /*context*/, const Give<Value>& /*given*/) { ++given; }
    void on(Context& /*context*/, const Report& /*reply*/, const Give<Value>& /*purpose*/) { ++given; }
    static void on(Context& /*context*/, Timeout /*timeout*/, const Give<Value>& /*purpose*/) {}
};
template <class Value>
constexpr auto tandem_fields(detail::Tag<Passer<Value>> /*type*/) {
    return detail::list_fields("Passer", detail::Field{"given", &Passer<Value>::given});
}

class SentAfterTheCheck : public Versions {
protected:
    template <class Value>
    static ModuleHash passing() {
        return version<plain<Passer<Value>, Pass<Value>, Give<Value>, Query, Report>>();
    }

    // The message is made under the module for text, and arrives under the one that may misread it.
    void pass_during_deploy(Way way, const std::string& value, const Drops& drops = {}) {
        deploy(text);
        ASSERT_EQ(check(lax, drops), "");
        rig.stopped = {1};
        ASSERT_TRUE(is<answer::Saved>(rig.input(p, Pass<std::string>{way, value})));
        prepare(lax, drops);
        for (ShardId shard = 0; shard < shard_count; ++shard) rig.ask(shard, request::Switch{lax, deploys});
        rig.stopped.clear();
        rig.pass(2s);
    }

    std::int64_t given_to(const std::string& name) { return rig.state<Passer<std::string>>(name).given; }

    void expect_parked_until_a_rollback(const std::string& name) {
        EXPECT_EQ(given_to(name), 0);
        EXPECT_THAT(rig.summary(name).parked.value_or(Parking{}).reason, HasSubstr("would change"));
        restart_from_snapshots();
        ASSERT_EQ(deploy(text), "");
        rig.ask(request::Resume{name, false, rig.fresh_key()});
        rig.work_off();
        EXPECT_EQ(given_to(name), 1);
    }

    const ModuleHash text = passing<std::string>();
    const ModuleHash lax = passing<Lax<false>>();
};

TEST_F(SentAfterTheCheck, AMessageIsNeverMisread) {
    pass_during_deploy(Way::send, "1,250.40");
    expect_parked_until_a_rollback(q);
}

TEST_F(SentAfterTheCheck, ATimerIsNeverMisread) {
    pass_during_deploy(Way::timer, "1,250.40");
    expect_parked_until_a_rollback(p);
}

TEST_F(SentAfterTheCheck, ThePurposeOfAnAskIsNeverMisread) {
    pass_during_deploy(Way::purpose, "1,250.40");
    expect_parked_until_a_rollback(p);
}

TEST_F(SentAfterTheCheck, OneThatIsReadWholeArrives) {
    pass_during_deploy(Way::send, "1250.40");
    EXPECT_EQ(given_to(q), 1);
}

TEST_F(SentAfterTheCheck, OneThatMayBeDroppedIsDroppedAndNotMisread) {
    pass_during_deploy(Way::send, "1,250.40", {"Give"});
    EXPECT_EQ(given_to(q), 0);
    EXPECT_FALSE(rig.summary(q).parked);
}

TEST_F(SentAfterTheCheck, OneFromTheNewModuleWaitsForItsShardToSwitch) {
    deploy(lax);
    ASSERT_EQ(check(text), "");
    prepare(text);
    rig.ask(0, request::Switch{text, deploys});
    rig.input(p, Pass<std::string>{Way::send, "1,250.40"});
    EXPECT_THAT(rig.snapshot_of(1, true), HasSubstr("1,250.40"));
    rig.ask(1, request::Switch{text, deploys});
    rig.work_off();
    EXPECT_EQ(given_to(q), 1);
}

// Sends more peaks than their `load` keeps, in every version.
template <int Version>
struct Overfiller {
    static void on(Context& context, const Query& /*query*/) { context.after(1s, Give<Peaks>{{{1, 2, Version}}}); }
    static void on(Context& context, const Give<Peaks>& /*given*/) { context.emit(Report{Version, ""}); }
};
template <int Version>
constexpr auto tandem_fields(detail::Tag<Overfiller<Version>> /*type*/) {
    return detail::list_fields("Overfiller");
}

TEST_F(SentAfterTheCheck, ALossThatIsNotTheDeploysDoingStopsNothing) {
    deploy(version<plain<Overfiller<1>, Query, Give<Peaks>>>());
    rig.input(p, Query{});
    ASSERT_EQ(deploy(version<plain<Overfiller<2>, Query, Give<Peaks>>>()), "");
    rig.pass(2s);
    EXPECT_THAT(rig.records(p), ElementsAre(Report{2, ""}));
}

}  // namespace tandem::rig::whole
