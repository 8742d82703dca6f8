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
    Objection{"std::thread::* std::condition_variable* std::__future* std::future* pthread_* thrd_* mtx_* sem_* "
              "sched_* GOMP_* omp_*",
              "belongs to threads, which run in no fixed order. Use more processes and ctx.send()"},
    Objection{
        "std::cout std::cerr std::clog std::cin std::wc[eilo]* std::basic_?fstream* std::basic_fstream* "
        "std::basic_filebuf* std::__basic_file* std::filesystem::* stdin stdout stderr printf vprintf fprintf vfprintf "
        "dprintf __printf_chk __fprintf_chk puts putc* fput* perror fopen* fclose fread fwrite fflush fget* "
        "getchar scanf open* close read write pread* pwrite* *stat *stat64 unlink mkdir socket connect send* "
        "recv* getaddrinfo syslog",
        "does input or output, which replay would repeat. Use ctx.emit(), and let a client do the rest"},
    Objection{"*getenv environ getpid gettid gethostname uname sysconf setlocale std::locale::global",
              "differs from box to box. Send the value in a message"},
    Objection{"exit _exit _Exit quick_exit", "would end the whole node. Use ctx.exit(), or throw"},
    Objection{"strtok", "keeps state between calls. Use std::string_view"},
    Objection{"sin* cos* tan* asin* acos* atan* exp exp[2flm1]* log log[12fl]* pow* cbrt* hypot* erf* ?gamma*",
              "gives different bits on different processors. Build with tandem_add_module, which links one fixed "
              "implementation, and use double in place of long double"},
};

constexpr std::string_view allowed =
    // The language's own support.
    "__cxa_* __cxxabiv1::* __gxx_personality_v0 _Unwind_* __dynamic_cast _ITM_* __gmon_start__ __stack_chk_fail "
    "__libc_single_threaded __errno_location __assert_fail abort operator* malloc calloc realloc free aligned_alloc "
    "__*[dt]i[23] __mul?c3 __div?c3 __powi?f2 "
    // Text and memory.
    "mem[cms]* memr* __mem*_chk bcmp str* __str*_chk stpcpy wcslen wmem* is[a-z]* tolower toupper __ctype_* ato[ifl] "
    "atoll "
    "__isoc*_strto* snprintf sprintf vsnprintf vsprintf __*snprintf_chk __*sprintf_chk sscanf __isoc*_sscanf "
    "qsort bsearch abs labs llabs div ldiv lldiv gmtime_r timegm difftime "
    // Arithmetic whose result IEEE 754 fixes to the last bit.
    "sqrt* fabs* floor* ceil* trunc* *round *round[fl] *rint *rint[fl] nearbyint* fmod* remainder* remquo* fmin* fmax* "
    "fdim* fma fma[fl] copysign* frexp* ldexp* scalb*n* modf* ilogb* logb* nextafter* nexttoward* nan nan[fl] "
    // The standard library, less what the objections name.
    "std::* __gnu_cxx::*";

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
    if (matches(allowed, name)) return std::nullopt;
    return "is not known to behave alike on every box. Compile that code into the module, or leave it to a client";
}

}  // namespace tandem
