<?xml version="1.0"?>
<!DOCTYPE module PUBLIC "-//Checkstyle//DTD Checkstyle Configuration 1.3//EN" "https://checkstyle.org/dtds/configuration_1_3.dtd">
<!-- Debian's Checkstyle cannot parse Java 17, so it checks only the layout. The compiler's lints check the code. -->
<module name="Checker">
  <property name="charset" value="UTF-8"/>
  <module name="FileTabCharacter"/>
  <module name="NewlineAtEndOfFile"/>
  <module name="LineLength"><property name="max" value="140"/></module>
  <module name="RegexpSingleline"><property name="format" value="\s+$"/></module>
  <module name="RegexpSingleline"><property name="format" value="^import .*\*;"/></module>
</module>
