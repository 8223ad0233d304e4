package sandbox

var CheckReset = checkReset
