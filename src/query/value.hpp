// One value in a query. Its static type, which only the gateway knows, says whether an integer is a truth, a date or an
// enumerator, and whether bytes are text or an encoded struct or collection.
#pragma once

#include <compare>

#include "base/wire.hpp"

namespace tandem::query {

// It holds every signed and unsigned field, and no cluster has enough of those to overflow their sum.
__extension__ using Integer = __int128;

inline bool is_narrow(Integer integer) {
    return integer == static_cast<std::int64_t>(integer);
}

class Value {
public:
    enum class Kind : std::uint8_t { null, integer, real, bytes };

    Value() = default;
    static Value of_integer(Integer integer) {
        Value value(Kind::integer);
        value.integer_ = integer;
        return value;
    }
    static Value of_truth(bool truth) { return of_integer(truth ? 1 : 0); }
    static Value of_real(double real) {
        Value value(Kind::real);
        value.real_ = real;
        return value;
    }
    // They are not copied.
    static Value of_bytes(ByteView bytes) {
        Value value(Kind::bytes);
        value.bytes_ = {bytes.data(), bytes.size()};
        return value;
    }

    [[nodiscard]] Kind kind() const { return kind_; }
    [[nodiscard]] bool is_null() const { return kind_ == Kind::null; }
    [[nodiscard]] bool is_true() const { return kind_ == Kind::integer && integer_ != 0; }
    [[nodiscard]] bool is_false() const { return kind_ == Kind::integer && integer_ == 0; }
    // For a value of another kind, these are zero or empty. But an integer is also a real.
    [[nodiscard]] Integer integer() const { return kind_ == Kind::integer ? integer_ : 0; }
    [[nodiscard]] double real() const { return kind_ == Kind::real ? real_ : static_cast<double>(integer()); }
    [[nodiscard]] ByteView bytes() const { return kind_ == Kind::bytes ? ByteView(bytes_.data, bytes_.size) : ""; }

private:
    struct Span {
        const char* data;
        std::size_t size;
    };

    explicit Value(Kind kind) : kind_(kind) {}

    union {
        Integer integer_ = 0;
        double real_;
        Span bytes_;
    };
    Kind kind_ = Kind::null;
};

std::weak_ordering compare_unlike(const Value& left, const Value& right);

// A total order: null, then numbers by their exact values with NaN last, then bytes.
inline std::weak_ordering compare(const Value& left, const Value& right) {
    if (left.kind() != Value::Kind::integer || right.kind() != Value::Kind::integer) return compare_unlike(left, right);
    return left.integer() <=> right.integer();
}

// This and `put_sort_key` throw a Failure if `out` would be more than any query may hold.
void put_value(Buffer& out, const Value& value);
// Its bytes point into the input.
Value get_value(wire::Reader& in);

// The same value in the one form that all its equals have, so that `put_value` makes it the key of a group.
Value canonical(const Value& value);

// Appends bytes that sort as values of one kind should, and are never the start of another value's.
void put_sort_key(Buffer& out, const Value& value, bool descends, bool has_nulls_first);

}  // namespace tandem::query
