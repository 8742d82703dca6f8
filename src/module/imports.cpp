#include "module/imports.hpp"

#include <fnmatch.h>

#include <algorithm>
#include <array>

#include "module/elf_file.hpp"

namespace tandem {
namespace {

// Each list holds shell patterns, separated by spaces, for a symbol's bare name: see `bare_name`.
struct Objection {
    std::string_view patterns;
    std::string_view advice;
};

constexpr std::array objections{
    Objection{"std::chrono::* time clock clock_* gettimeofday timespec_get times ftime",
              "reads the clock. Use ctx.now()"},
    Objection{"localtime* mktime ctime* tzset strftime",
              "depends on the box's time zone or language. Use std::chrono's calendar on ctx.now()"},
    Objection{"std::random_device::* rand rand_r srand random srandom *rand48* getrandom getentropy arc4random*",
              "draws from a source that the copies do not share. Use ctx.random()"},
    Objection{"sleep usleep nanosleep alarm timer_*", "waits, which stops every process on the node. Use ctx.after()"},
    Objection{"std::thread::* std::condition_variable* std::__future* std::future* std::this_thread::* pthread_* "
              "thrd_* mtx_* sem_* "
              "sched_* GOMP_* omp_*",
              "belongs to threads, which run in no fixed order. Use more processes and ctx.send()"},
    Objection{
        "std::cout std::cerr std::clog std::cin std::wc[eilo]* std::basic_?fstream* std::basic_fstream* "
        "std::basic_filebuf* std::__basic_file* std::filesystem::* stdin stdout stderr printf vprintf fprintf vfprintf "
        "dprintf __printf_chk __fprintf_chk puts putc* fput* perror fopen* fclose fread fwrite fflush fget* "
        "getchar scanf open* close read write pread* pwrite* *stat *stat64 unlink mkdir socket connect send* "
        "recv* getaddrinfo syslog std::*messages* __gnu_cxx::stdio_*",
        "does input or output, which replay would repeat. Use ctx.emit(), and let a client do the rest"},
    Objection{"*getenv environ getpid gettid gethostname uname sysconf setlocale std::locale::global",
              "differs from box to box. Send the value in a message"},
    Objection{"exit _exit _Exit quick_exit", "would end the whole node. Use ctx.exit(), or throw"},
    Objection{"fe[sg]etenv feset* feupdateenv feholdexcept fe*except fegetexceptflag",
              "uses floating-point settings that all the node's processes share. Use std::floor, ceil or round"},
    Objection{"std::set_terminate std::set_unexpected std::set_new_handler std::pmr::set_default_resource "
              "std::ios_base::xalloc __gnu_cxx::__pool* __gnu_cxx::free_list*",
              "changes something that all the node's processes share. Keep it in a field"},
    Objection{"strtok", "keeps state between calls. Use std::string_view"},
    Objection{"sin* cos* tan* asin* acos* atan* exp exp[2flm1]* log log[12fl]* pow* cbrt* hypot* erf* ?gamma*",
              "gives different bits on different processors. Build with tandem_add_module, which links one fixed "
              "implementation, and use double in place of long double"},
};

// No stars outside the C++ library: "*round" would admit fesetround, and "str*" strfry.
constexpr std::string_view allowed =
    // The language's own support.
    "__cxa_allocate_exception __cxa_free_exception __cxa_init_primary_exception __cxa_throw __cxa_rethrow "
    "__cxa_begin_catch __cxa_end_catch __cxa_get_exception_ptr __cxa_current_exception_type __cxa_call_unexpected "
    "__cxa_call_terminate __cxa_bad_cast __cxa_bad_typeid __cxa_throw_bad_array_new_length __cxa_pure_virtual "
    "__cxa_deleted_virtual __cxa_guard_acquire __cxa_guard_release __cxa_guard_abort __cxa_atexit __cxa_finalize "
    "__cxa_demangle __gxx_personality_v0 __gcc_personality_v0 _Unwind_Resume __dynamic_cast _ITM_registerTMCloneTable "
    "_ITM_deregisterTMCloneTable __gmon_start__ __stack_chk_fail __libc_single_threaded __errno_location __assert_fail "
    "abort operator malloc calloc realloc free aligned_alloc "
    // Arithmetic for which the processor has no instruction.
    "__div[dt]i3 __udiv[dt]i3 __mod[dt]i3 __umod[dt]i3 __divmodti4 __udivmodti4 __multi3 __mulo[sdt]i4 __negti2 "
    "__ash[lr]ti3 __lshrti3 __cmpti2 __ucmpti2 __c[lt]z[dt]i2 __clrsb[dt]i2 __ffs[dt]i2 __popcount[dt]i2 "
    "__parity[dt]i2 __bswap[sd]i2 __absv[sdt]i2 __negv[sdt]i2 __addv[sdt]i3 __subv[sdt]i3 __mulv[sdt]i3 "
    "__fix[sdxt]f[sdt]i __fixuns[sdxt]f[sdt]i __float[sdt]i[sdxt]f __floatun[sdt]i[sdxt]f __mul[sdxt]c3 __div[sdxt]c3 "
    "__powi[sdxt]f2 __addtf3 __subtf3 __multf3 __divtf3 __eqtf2 __netf2 __[lg][et]tf2 __unordtf2 __extend[sdx]ftf2 "
    "__trunctf[sdx]f2 abs labs llabs imaxabs div ldiv lldiv imaxdiv "
    // Text and memory.
    "memchr memrchr memcmp memcpy memccpy memmove memmem memset bcmp wcslen wmemchr wmemcmp wmemcpy wmemmove wmemset "
    "strlen strnlen strcmp strncmp strcasecmp strncasecmp strverscmp strcoll strxfrm strcpy strncpy stpcpy strcat "
    "strncat strdup strndup strchr strrchr strchrnul strstr strcasestr strspn strcspn strpbrk strsep strtok_r strerror "
    "__memcpy_chk __memmove_chk __memset_chk __st[pr]cpy_chk __strncpy_chk __strcat_chk __strncat_chk "
    "isalnum isalpha isascii isblank iscntrl isdigit isgraph islower isprint ispunct isspace isupper isxdigit "
    "tolower toupper __ctype_b_loc __ctype_tolower_loc __ctype_toupper_loc "
    "ato[ifl] atoll strto[dfl] strtol[dl] strtoul strtoull strto[iu]max sscanf __isoc99_sscanf __isoc23_sscanf "
    "__isoc23_strtol __isoc23_strto[lu]l __isoc23_strtoull __isoc23_strto[iu]max "
    "sprintf snprintf vsprintf vsnprintf __sprintf_chk __snprintf_chk __vsprintf_chk __vsnprintf_chk "
    "qsort bsearch gmtime_r timegm difftime strptime fegetround "
    // The standard library, less what the objections name.
    "std::* __gnu_cxx::* __cxxabiv1::*";

// IEEE 754 fixes their results to the last bit. Each also has a form that ends in f, and one that ends in l.
constexpr std::string_view exact_math =
    "sqrt fabs floor ceil trunc round lround llround roundeven rint lrint llrint nearbyint fmod remainder remquo fmin "
    "fmax fdim fma copysign frexp ldexp scalbn scalbln modf ilogb logb nextafter nexttoward nan isnan isinf";

bool matches(std::string_view patterns, const std::string& name) {
    for (std::size_t start = 0; start < patterns.size();) {
        const std::size_t end = std::min(patterns.find(' ', start), patterns.size());
        if (fnmatch(std::string(patterns.substr(start, end - start)).c_str(), name.c_str(), 0) == 0) return true;
        start = end + 1;
    }
    return false;
}

// "vtable for std::exception" and "void std::f<int>(int)" become "std::exception" and "std::f".
std::string bare_name(const std::string& symbol) {
    std::string name = demangle(symbol);
    const std::size_t operator_word = name.find("operator");
    name.resize(std::min({name.find_first_of("<(["), name.size(),
                          operator_word == std::string::npos ? name.size() : operator_word + sizeof "operator" - 1}));
    return name.substr(name.rfind(' ') + 1);
}

}  // namespace

std::optional<std::string_view> objection_to_import(const std::string& symbol) {
    if (symbol.starts_with("_ZTI") || symbol.starts_with("_ZTS")) return std::nullopt;  // A type's identity.
    const std::string name = bare_name(symbol);
    for (const Objection& objection : objections) {
        if (matches(objection.patterns, name)) return objection.advice;
    }
    if (matches(allowed, name) || matches(exact_math, name)) return std::nullopt;
    const bool has_suffix = name.ends_with('f') || name.ends_with('l');
    if (has_suffix && matches(exact_math, name.substr(0, name.size() - 1))) return std::nullopt;
    return "is not known to behave alike on every box. Compile that code into the module, or leave it to a client";
}

}  // namespace tandem
