// What a gateway makes of an input while its shard may run either of two modules.
#include "gateway/catalog.hpp"
#include "schema/samples.hpp"

namespace samples {
namespace {

using testing::HasSubstr;

namespace narrower {
struct Reading {
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, watt_hours)
}  // namespace narrower

namespace wider {
struct Reading {
    std::int64_t watt_hours = 0;
    bool estimated = false;
};
TANDEM_FIELDS(Reading, watt_hours, estimated)
}  // namespace wider

TEST(Catalog, DuringARollbackReadsAnInputByBothModules) {
    const Schema wide = schema_of<Nothing, wider::Reading>();
    const Schema narrow = schema_of<Nothing, narrower::Reading>();
    gateway::Catalog catalog;
    catalog.set_modules({.current = "02", .deploying = "01", .known = {"01", "02"}},
                        [&](const std::string& name) { return (name == "01" ? narrow : wide).encoded(); });
    InputNotes notes;
    EXPECT_EQ(catalog.input_from_json("p/1", "Reading", R"({"watt_hours":5})"), encode_message(wider::Reading{5}));
    catalog.note_modules(notes);
    EXPECT_EQ(notes.read_by, ModuleHash{2});
    EXPECT_EQ(notes.alternative.module, ModuleHash{1});
    EXPECT_EQ(notes.alternative.message, encode_message(narrower::Reading{5}));

    catalog.input_from_json("p/1", "Reading", R"({"estimated":true})");
    catalog.note_modules(notes);
    EXPECT_THAT(std::string(notes.alternative.problem), HasSubstr(R"(unknown field "estimated")"));
}

// ReadByAModule, in the runtime's tests, shows that a shard with a later module then leaves the input unapplied.
TEST(Catalog, KeepsAnInputWithoutACallerFromModulesThatItHasNotHeardOf) {
    const Schema schema = schema_of<Nothing, narrower::Reading>();
    gateway::Catalog catalog;
    catalog.set_modules({.current = "01", .known = {"01"}}, [&](const std::string&) { return schema.encoded(); });
    const std::string message = encode_message(narrower::Reading{5});
    ASSERT_EQ(catalog.input_from_binary("p/1", message, nullptr).data(), message.data());

    InputNotes before_upgrade;
    catalog.note_modules_for_unconverted(before_upgrade);
    EXPECT_EQ(before_upgrade.read_by, ModuleHash{1});
    InputNotes after_upgrade{.caller = "meters"};
    catalog.note_modules_for_unconverted(after_upgrade);
    EXPECT_EQ(after_upgrade.read_by, std::nullopt);
}

namespace open_first {
enum class Position : std::uint8_t { open, closed };
struct Moved {
    Position to = Position::open;
};
TANDEM_FIELDS(Moved, to)
}  // namespace open_first

namespace closed_first {
enum class Position : std::uint8_t { closed, open };
struct Moved {
    Position to = Position::open;
};
TANDEM_FIELDS(Moved, to)
}  // namespace closed_first

TEST(Catalog, NumbersEnumeratorsByAShardsWordWhileItsMapIsBehind) {
    const Schema first = schema_of<Nothing, open_first::Moved>();
    const Schema second = schema_of<Nothing, closed_first::Moved>();
    const std::string record = encode_message(open_first::Moved{});
    gateway::Catalog catalog;
    const auto adopt = [&](std::uint64_t version, Modules modules) {
        modules.known = {"01", "02"};
        catalog.set_modules(modules,
                            [&](const std::string& name) { return (name == "01" ? first : second).encoded(); });
        catalog.set_map_version(version);
    };
    const auto shown = [&] {
        Buffer json;
        catalog.append_record_json(record, json);
        return std::string(json.view());
    };
    adopt(6, {.current = "02", .began = 5});
    EXPECT_THAT(shown(), HasSubstr(R"("to":1)"));

    catalog.note_switch({ModuleHash{1}, 7});
    catalog.note_switch({ModuleHash{2}, 5});  // An answer that was held up.
    EXPECT_THAT(shown(), HasSubstr(R"("to":0)"));
    adopt(7, {.current = "02", .deploying = "01", .began = 7});
    EXPECT_THAT(shown(), HasSubstr(R"("to":0)"));
    adopt(10, {.current = "02", .began = 9});
    EXPECT_THAT(shown(), HasSubstr(R"("to":1)"));

    EXPECT_TRUE(catalog.can_describe(record));
    catalog.note_switch({ModuleHash{3}, 11});
    EXPECT_FALSE(catalog.can_describe(record));
}

}  // namespace
}  // namespace samples
