// Between the field encoding and JavaScript's values. TypeScript's types prove nothing at run time, so every value is
// checked in both directions, and one that would change on its way is refused.
#pragma once

#include <tandem/encoding.hpp>

#include "script/engine.hpp"
#include "script/key_orders.hpp"

namespace tandem::script {

struct Shapes {
    std::vector<Shape> list;
    std::vector<std::vector<EngineName>> field_names;  // For each struct. They are valid in the image.
    std::vector<EngineName> tags;                      // For each variant that has one.

    const Shape& operator[](TypeId type) const { return list[type]; }
    // Whether the bytes of each are a value of the other, and mean the same.
    [[nodiscard]] bool are_alike(TypeId one, TypeId other) const;
};

// A value that its type cannot hold.
class Misfit : public std::exception {
public:
    Misfit(std::string_view wanted, std::string_view found);

    // Runs `body`, and adds `step()`, such as ".total", to the front of the path of a misfit in it.
    static auto within(const auto& step, const auto& body) {
        try {
            return body();
        } catch (Misfit& misfit) {
            misfit.text_.insert(0, step());
            throw;
        }
    }

    [[nodiscard]] const char* what() const noexcept override { return text_.c_str(); }

private:
    std::string text_;
};

// Bytes that are no value of the type at all.
struct Malformed : std::runtime_error {
    Malformed() : runtime_error("a value's bytes are damaged") {}
};

// A number that is an item of a list or a set keeps its full width.
enum class Width : bool { compact, full };

class ValueReader {
public:
    enum class Purpose : bool { skipping, vetting };

    ValueReader(const Shapes& shapes, std::string_view bytes, const Engine& engine, KeyOrders* orders = nullptr)
        : shapes_(shapes), in_(bytes), engine_(&engine), orders_(orders) {}
    // With no engine, it makes no values.
    ValueReader(const Shapes& shapes, std::string_view bytes, Purpose purpose)
        : shapes_(shapes), in_(bytes), checks_(purpose == Purpose::vetting) {}

    Value read(TypeId type, Width width = Width::compact);
    // All of the bytes. A misfit's path begins with the type's name.
    Value read_whole(TypeId type);
    // Defines the struct's first `count` fields on the object, also those that are undefined.
    void read_fields(TypeId type, std::size_t count, Value object, bool omits_undefined = false);

    // An integer, a date or a float, unchecked and with no work for the engine.
    double take_number(const Shape& shape, Width width);
    detail::Input& input() { return in_; }
    void require_finished() const;
    // Whether what it has read is far within the engine's limits on work, memory and depth.
    [[nodiscard]] bool was_small() const;

private:
    std::uint64_t take_integer(const Shape& shape, Width width);
    Value read_integer(const Shape& shape, Width width);
    Value read_number(const Shape& shape, double number);
    Value read_text(const Shape& shape);
    Value read_typed_array(const Shape& item);
    Value read_items(const Shape& shape);
    Value read_parts(TypeId type);

    const Shapes& shapes_;
    detail::Input in_;
    const Engine* engine_ = nullptr;
    KeyOrders* orders_ = nullptr;
    bool checks_ = true;
    std::size_t depth_ = 0;
    std::size_t deepest_ = 0;
    std::size_t values_ = 0;
};

// Collects the objects of an async handler that `ctx.state` has put into the process, each with its way there.
class TakenObjects {
public:
    // The handler's objects are those that this walk has found.
    TakenObjects(const Engine& engine, std::uint32_t walk, std::size_t most)
        : engine_(engine), walk_(walk), most_(most) {}

    // Runs `write` for a value that its holder has under `key()`. What a taken object holds is not listed again.
    void within(const auto& key, Value value, const auto& write) {
        if (is_in_taken_ || found_.size() == most_) return write();
        const std::size_t first = found_.size();
        is_in_taken_ =
            static_cast<std::int64_t>(value) < 0 && engine_.inspect(tandem_engine_was_found_by, value, walk_) != 0;
        if (is_in_taken_) found_.push_back({engine_(tandem_engine_keep, value)});
        write();
        is_in_taken_ = false;
        for (std::size_t place = first; place < found_.size(); ++place) found_[place].push_back(key());
    }

    // As runtime/host.ts declares it.
    [[nodiscard]] Value to_value() const;

private:
    const Engine& engine_;
    std::uint32_t walk_;
    std::size_t most_;
    bool is_in_taken_ = false;
    std::vector<std::vector<Value>> found_;  // An object, and then the keys from it up to the process.
};

class ValueWriter {
public:
    // What becomes of an object's fields that its type does not have. A message's type says what to send, but a state
    // must come back as it was left.
    enum class Undeclared : bool { left_out, refused };

    ValueWriter(const Shapes& shapes, abi::Output& out, const Engine& engine,
                Undeclared undeclared = Undeclared::left_out, TakenObjects* taken = nullptr,
                Value may_leave_out = undefined)
        : shapes_(shapes),
          out_(out),
          engine_(engine),
          undeclared_(undeclared),
          taken_(taken),
          may_leave_out_(may_leave_out) {}

    void note_key_orders_in(KeyOrders& orders) { orders_ = &orders; }

    void write(TypeId type, Value value, Width width = Width::compact);
    // A misfit's path begins with the type's name.
    void write_whole(TypeId type, Value value);
    void write_fields(TypeId type, std::size_t count, Value object);

private:
    [[noreturn]] void refuse(const Shape& shape, Value value) const;
    [[nodiscard]] bool has_kind(const Shape& shape, Value value) const;
    [[nodiscard]] bool is_choice(const Shape& shape, Value value) const;
    void require_declared(const Shape& shape, Value object) const;
    void require_no_strays(const Shape& shape, Value value) const;
    void write_part(const auto& key, TypeId type, Value value, Width width);
    void note_key_order(TypeId type, Value object);
    void write_integer(const Shape& shape, Value value, Width width);
    void write_float(const Shape& shape, Value value);
    void write_items(const Shape& shape, Value value);
    void write_alternative(TypeId type, Value value);

    const Shapes& shapes_;
    abi::Output& out_;
    const Engine& engine_;
    Undeclared undeclared_;
    TakenObjects* taken_;
    KeyOrders* orders_ = nullptr;
    std::vector<std::uint32_t> key_ranks_;  // These two are of the latest object, and spare each an allocation.
    std::vector<std::uint32_t> key_order_;
    Value may_leave_out_;  // A function of the name and the value of a field that would be refused.
    std::size_t depth_ = 0;
};

// What both directions share.

// For a sentence such as "total must be ...".
std::string describe(const Shape& shape);
std::string spell_number(double number);
std::string spell_text(std::string_view text);
// Whether a number or a date can be stored as this shape, and read back the same.
bool holds_number(const Shape& shape, double number);
bool holds_text(const Shape& shape, std::string_view text);
std::uint32_t kind_of_typed_array(const description::Type& item);

}  // namespace tandem::script
