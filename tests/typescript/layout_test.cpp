#include "script/layout.hpp"

#include <gtest/gtest.h>

namespace tandem::script {
namespace {

// Loads the notes of a module of 0.7.0, which listed only the state's enumerators, into one whose `off` has this
// number.
void adopt_notes_of_0_7_0(std::int64_t number_of_off) {
    Shapes shapes;
    shapes.list.push_back({.type = {Kind::structure, 0, "Heater", {{"mode", 1}}}});
    shapes.list.push_back(
        {.type = {Kind::signed_integer, 4}, .enum_name = "Mode", .enumerators = {{"off", number_of_off}}});
    OwnTypes own;
    own.asker = own.flows = own.notes = own.key_orders = 2;
    Store store;
    NotesByPath listed;
    listed[""].orders = {{"off = 0"}};
    store.entries[{0, "!"}] = encode_value(listed);
    NotesByPath plain;
    plain[""].extras.push_back({.has_numbers = true});
    NoteStore(store).keep(NoteStore::plain_fields, plain);
    Layout(shapes, own, 0).require_same_meanings(NoteStore(store));
}

TEST(Layout, ReadsTheEnumeratorsThatAModuleOf070Listed) {
    EXPECT_NO_THROW(adopt_notes_of_0_7_0(0));
    EXPECT_THROW(adopt_notes_of_0_7_0(1), std::runtime_error);
}

// A hook's earlier state has the notes of the running module, so their type must stay as 0.7.0 released it.
TEST(Layout, KeepsHolesInNotesOfTheReleasedType) {
    const std::vector<std::uint32_t> holes{0, 7, 65'535};
    Extra extra;
    extra.set_holes(holes);
    const std::tuple released(extra.place, extra.traits, extra.constant, extra.undeclared, extra.ids, false, false);
    EXPECT_EQ(encode_value(extra), encode_value(released));
    EXPECT_EQ(extra.holes(), holes);
    EXPECT_FALSE(extra.is_constant());
}

}  // namespace
}  // namespace tandem::script
